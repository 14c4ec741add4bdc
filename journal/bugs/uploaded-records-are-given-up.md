# uploaded-records-are-given-up

**Status:** open, no time. **Kind:** A.

**What is left:** For damage in a local segment, the status advises giving up records that the object store has.

**Met:** in one fault.

**Test:** `uploaded-records-are-given-up`.

**Found by:** an independent check of 0.3.0.

- `uploaded-records-are-given-up`: One byte changes in the only local copy of records that the store has. The operator does what the status says. In the end the local copies go, and all is read from the store. On 0.3.0 it says: "99 records that the store holds are skipped for good, after the status said that no copy has them"

- **Cause.** Damage is judged among the replicas only. `damage_to_give_up` in `replication/src/skips.rs` never looks at `log.remote()`.
  `Replicas::read` goes to the store only below the local start, and then applies `hide_skipped` to what the store gave.
- **Fix.** For damage below the tier's end, raise the local start past it, once the object has been read. Raise no loss alarm and ask for no skip there.
- **Elsewhere.** By the code, the same holds with more copies if all that are left are damaged, as in `lost-record-strands-new-copies`. That was not run.

No fix has been tried.
