# two-survivors-take-over

**Status:** open, no time. **Kind:** B.

**What is left:** Two survivors that are both started with `--take-over` can become two clusters.

**Met:** in rare faults.

**Test:** `two-survivors-take-over`.

**Found by:** an independent check of 0.3.0.

- `two-survivors-take-over`: P72, P17, P19. Three voters of five are lost. Both survivors, 30 ms apart, are restarted together with --take-over. On 0.3.0 it says: "in attempt 3, both were controllers after 35 s, and each made a topic of one name: ['Created n: 1 partition, 1 copy of each.', 'Created n: 2 partitions, 1 copy of each.']"

- **Trigger:** a slip. The runbook says *one* survivor, but the flag goes into a shared file, and both are restarted together.
- **Seen:** with 30 ms between them, both became controller of term 1000003. They could reach each other, and each called the other dead. After 35 s each made a topic of the same name.
  Each status advised `shoal gone` for the other. With 2 ms between them, all 12 attempts ended in one cluster.
- **Cause:** `gather` in `quorum/src/member/take_over.rs` does not ask whether a peer plans a take-over. Both leap to the same term and index, so neither is ever behind.
- **Fix:** tell of the plan in the roll call, and let the higher id decline. Or add the broker's id to the leaps.

No fix has been tried.
