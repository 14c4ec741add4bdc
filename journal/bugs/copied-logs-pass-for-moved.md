# copied-logs-pass-for-moved

**Status:** fixed. **Kind:** A.

**Found by:** seed 150013111 at `c22cd685`.

**How it showed.** After a blackout, the logs of both in-sync replicas were put back by copying the files of a backup that was two seconds old. They elected one of themselves, and 15 acknowledged records went with no alarm.
The check noticed only because a replica that was out of sync happened to hold one of them. It had never demanded an alarm for copied logs.

**The cause.** The controller saw that the files were copies. But it let such disks elect unless they were also short of the frames on record, and that record is up to 21 s old. So it took them for folders that were moved.
For the voters' metadata we had [already decided](../copied-folders.md) that only an operator can tell a move from a backup.

**The fix.** Copied logs are taken for a backup, and if every in-sync replica is on one, the partition waits for the original or for `shoal force-leader`. A copy is spared that in three cases, in which it hides no loss:

- Its broker had stopped cleanly, so the controller has heard how far it got.
- The cluster was started by `shoal adopt` or a take-over, which has raised the alarm.
- It was started by `shoal adopt --moved`. The voter that was told passes that on with its registration.

| Option | Why not |
|---|---|
| Wait only if a replica that is out of sync reaches further | It mends the seed, and leaves the loss wherever no such replica exists. |
| Elect, and raise an alarm | The original may only be unmounted, and new writes would take its offsets. |
| Wait for every copied log | A single copy could not be moved without an override, even after a clean stop. |
| State it as a limit | A move after a crash and a recent backup do have the same bytes. But unlike a power cut, a move has an operator at hand. |

**The tests.** `restores::copies_of_every_log_wait_for_an_operator_unless_their_brokers_had_stopped`, and a script for the clean stop. The seeds now demand an alarm for whatever copied logs have lost.

**A wrong guess.** We first had `--moved` erase the births of all disks from the record. The seeds objected at once, since a run's registration must not change.

**The cost.** If a broker has crashed and its folder is then moved by copying, its partitions of one copy need `shoal force-leader`. So does every partition if the voter that was told `--moved` fails before it has registered.

**What it did not cover.** The controller hears of a disk once a second, so a backup from the last second before a clean stop passed for a move. [A seal](last-count-of-frames-is-lost.md) has since ended that.
