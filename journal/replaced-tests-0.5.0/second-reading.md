# A second reading of the last changes

By the diff only: none of these tests was run for it.

## 36e1923b..e40ec126
| Test | Verdict |
|---|---|
| Seed 1769 (`world/object_store.rs`, swap of stores) | As strict. Both checks still run on every deletion, against the store in which it was made. (The first range only takes this fix and the twin test out again: 36e1923b is a side branch.) |
| `check_owner_of`, `check_deleted_object`: cards in `/owner/` | Weaker for cards alone, as the fix orders; as strict for records. Deletion below version 12 still fails first. The new check demands that some key stays in `owner/`, not that it is one which bars 0.4.0; the two `...-from-before-the-upgrade-...` cases cover that. |
| `claim-of-a-moved-store-forgets-what-is-to-be-set-aside` | I read only its final form. As strict for loss: all 100 later records must be in `set-aside` after the old store is removed, and counting only there is stricter. Gap: it copies everything at the first refusal, so a store with only the first waiting object is not tried; and it removes the old store whatever the claim says. |
| `lost_decisions.rs`, two tests from abort to doubt | A changed demand, ordered by inquest-decides-on-a-guess. `all_waits_for_an_operator...` keeps its old assertions after the resolve. `a_transaction_without_any_marker...` is **slightly weaker**: it checks only partition 0 (was both), and never resolves. |
| Planted `inquest-passes-over-the-unheard`, deleted | Its line is gone, and `inquest-aborts-without-a-marker` is new. But `unheard` still gates the verdict (inquest.rs:130), and that gate has no replacement among the new patches. rollbacks.md does not name the deletion. |
| `next-commit-revives-an-abort-of-a-forced-tier`, deleted (ci) | **Weaker, unreplaced.** It held without its fix, so it proved no fix, but it checked that an aborted record stays aborted after the producer's next commit and a restore. Only its bug's entry tells. Put it back. |
| The model of tiers | Stricter: `excuses_late_twins` is gone, and the reader's new rule is shown to be needed. |
| `failover.rs`, `unread-orphan...`, `drills.py`, the other new cases | Stricter: only additions. |
| `standby/check.rs`, `source.rs` | Stricter (confirmed offsets). |
| `standby/mirror.rs` | The model's operator now deletes a copy that is `unread` at once, so no seed promotes beside that flaw; only `unread-orphan-tears-a-transaction` checks it. The model answers ReadLogEnds as ReadEnds, so it cannot tell the two apart. |
| `logins.rs`, `data/tests.rs`, `cuts/tests.rs`, `promotions.py`, `cases` | As strict: a renamed reason, harness only. |
| e40ec126, 538c44de: a mark and its exemption | As strict as before both; the refusal's own test stays. |

## 6921a5d0..36e1923b
I read `lab/cases/support`, the storm and the seeds' checks, and not the 25 or so single case files, the simulator's mirror client or the Rust tests.
| Test | Verdict |
|---|---|
| `copy_load.check_records` | Weaker, as its authors say: after the last whole copy a record below the source's floor may be lacking. M6 permits that. |
| `copy_load.check_promoted`, `check_cut` | Stricter for a lost site (whole transactions, the printed time). For a standby's backup, output may now lie beyond the commit; that is the design. |
| `unless_whole`, `take_over`, `force_without_a_cut` | Stricter, or ordered. |
| `unless_redone`, `unless_work_is_redone` | Stricter: the promotion must end with 0. |
| `seeds.rs`, `commands.rs`, `committed_values` | As strict or stricter. |

## What followed

`next-commit-revives-an-abort-of-a-forced-tier` is back. The test of a transaction without any marker writes to one partition only, so it has no second to check.
The gate on `unheard` still has no planted bug.
