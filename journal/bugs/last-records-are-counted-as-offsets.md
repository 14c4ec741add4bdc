# last-records-are-counted-as-offsets

**Status:** open, no time. **Kind:** B.

**What is left:** `shoal consume --from -N` counts offsets and not records, and blames the copies when an open transaction holds it up.

**Met:** in one fault.

**Test:** `last-records-are-counted-as-offsets`, `consume-past-an-open-transaction-blames-copies`.

**Found by:** an independent check of 0.3.0.

- `last-records-are-counted-as-offsets`: P78. Ten records are written, each in a transaction. `--from -N` must print the last N. On 0.3.0 it says: "the last 1 are printed as []; the last 4 are printed as ['8', '9']"
- `consume-past-an-open-transaction-blames-copies`: P78. A transaction is open, and five plain records follow it. `shoal consume` is asked for the last two. On 0.3.0 it says: "on a healthy cluster it ended with 1: error: some partitions of t need a second copy, or a controller, before their last records can be read; see `shoal status`"

- **Seen:** with transactions, `--from -1` printed nothing and `--from -4` two records, and both ended with 0. On a compacted topic of 11 records, `--from -5` printed one.
  From beyond an open transaction, the command waits 15 s, and says that a healthy partition needs a second copy.
- **Cause:** `end - back` in `run` of `shoal/src/commands/consume.rs`. There `is_held_up` also needs `stable == part.next`.
- **Fix:** read further back until there are N, and compare with `<=`. **The same elsewhere:** `group/seek.rs` and `http/src/details.rs`.

No fix has been tried.
