# A second reading of the share groups' checks, and of one wait for a cut

By someone who wrote none of it, from the diffs and the code behind them.

## `overtaken-mirror-must-be-made-again` (1009b31d)

**The test was wrong, and it is as strict as before.**

- A forced promotion must refuse between a made-up tombstone and the next cut. That is [a fix](../bugs/made-up-tombstone-tears-a-transaction.md) of a torn transaction, and the manual said so from 3ddf0825, hours before the failure. The case was older, and demanded an exit of 0 in that window.
- The wait cannot end early. The flaw is noted before the tombstone is written, the case has by then read a later record, and the status gives no time while the flaw stands.
- It hides no late tombstone, since `verify` still runs before it, and must end with 0. Every other assertion is unchanged.
- All that is no longer demanded is a cut within the time of two commands, which nothing promises. `made-up-tombstone-tears-a-transaction` covers the window.

## Share groups

Each check was new in this release, so none of the four corrections loosens what 0.4.0 demanded.

| Correction | Verdict |
|---|---|
| The seeds pass over records below the log's start (ef848c91) | Right. They come along in their batch, and no member may be given them. |
| In a topic that was ever compacted, they demand only each key's last value (ef848c91) | Right, and a little wider than needed. A former leader may have compacted any replaced value or purged any tombstone, and the check cannot tell which. The topic `jobs` is in every such seed, and is judged in full. |
| The ledger reads a share fetch from its first locked offset (cebefa32) | Right. Every record of the batch is still compared with what was sent. Only a gap before the first lock is excused, which no client shows. A batch without a lock now fails, which is stricter. |
| `share-group-through-faults` excuses what a killed member had last got (ef848c91) | **Too wide, and now narrowed.** It also excused first deliveries of "retry", which that member can only have released. Those are the records that show whether a dead member's locks end. Another member must now accept them, and the case holds. |
