# crash-while-starting-costs-trust

**Status:** open, no time. **Kind:** E.

**What is left:** A broker that is killed at one moment of its start counts as rebooted, so its partitions may wait for another copy.

**Met:** in rare faults.

**Test:** `crash-while-starting-costs-trust`.

**Found by:** an independent check of 0.3.0.

- `crash-while-starting-costs-trust`: One of two copies is down. The other's broker is restarted, and is killed while it starts. Its syncs take 50 ms. The machine stays up. In the control the kill comes a second later. On 0.3.0 it says: "the partition has no leader 30 s after the restart: Failing. Writes are refused on 1 of 1 partition. - Restarted copies wait for broker 5, which may hold more. Bring back what is missing, or go on without it: `shoal gone 5`. That loses any "

- **Promise:** N16, a process that crashes on a machine that stayed up keeps its standing. P91, crashes of processes need no
  operator. P23.
- **Trigger:** a broker is killed at one moment of its start. The window is about one sync of a folder, so it is rare. The case
  slows syncs to 50 ms and aims at it. To show the effect, the partition has two copies and the other one is down.
- **Seen:** 2 of 2 runs. 30 s after the next start the partition had no leader, and `shoal status` asked for `shoal gone 5`. The
  control kills one second later, and held (1 of 1). SIGTERM in the same window held (2 of 2).
- **Cause:** `Memo::begin` (crates/storage/src/memo.rs) calls `Identity::replace_run` (identity.rs) before it writes the memo. In
  between, the folder names the new run and the memo names the old one. The next start cannot tell that from a reboot.
- **Fix:** write the memo first, with both the old run and the new one, and accept either.
- **Elsewhere:** by the code, `Memo::is_honoured_by` (crates/quorum/src/store/memo.rs) has a like window, between a rewrite or
  truncation of the log and its memo. That was not shown.

No fix has been tried.
