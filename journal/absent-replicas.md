# Restarted replicas wait for an absent one

## The problem

After a blackout, two restarted copies waited 5 s for the third, and then elected one of themselves. If both disks were snapshots, [they outvoted the only copy](bugs/two-old-disks-outvote.md) of acknowledged records.
Three kinds of evidence had narrowed that to snapshots of the last 21 s, or of the metadata too. No evidence can close it, since two sound copies beside a dead broker see the same as two old copies beside a late one.

So one of two promises must give way. We had kept the 15 s, and tried waiting twice, only to take it back because scripts then found no leader. That was the wrong choice: a wait can be ended by a person, and a loss cannot be undone.

## The options

| Option | Outcome |
|---|---|
| A longer wait | Any time-out makes a copy trusted for no reason. It is now a setting, `auto.gone.after.ms`, which is off. |
| Record each disk's progress every second | Not built. Every broker would sync each second, and a second's writes would still be open. |
| Always wait for every in-sync replica | Safe in a prototype of ten lines, which failed 27 tests of liveness. A crash of two processes beside a dead machine would need an operator. |
| **Wait for every holder, unless a restart is shown to have lost nothing** | Chosen. |

## The rules

1. If no trusted replica is up, every replica must report before one is elected (`controller/src/recovery.rs`). That includes one that is out of sync, since it may have gone down just before the others, with more than their snapshots have.
2. A restarted process stays trusted if its machine's memory shows that its disk is whole (`storage/src/memo.rs`), as [a voter's does](heirs.md). The count of synced frames goes there after each sync, and before any acknowledgement.
   The memo also names the runs, since another run may have reached that count on another copy of the folder. An heir must continue the run that is on record, or a second restart would clear a restored disk.
3. `shoal gone ID` excuses one absence. A late request excuses no later one, and the broker's return ends it. An election then still needs one disk that nothing speaks against.
4. If the absentee returns with committed records that the leader lacks, they are set aside, with an alarm.

The replicas' model holds with two rollbacks at once, with an heir beside a rollback, and with a rollback beside a broker that is gone. It breaks without `EveryMemberReports`, `MemosAreCompared` or `HeirsContinueTheRecord`.
It also needs two rules for a leader that makes way: its successor must hold its high watermark, and what came before its epoch.

[The voters](absent-voters.md) have the same rule, and [an independent check](check-of-absent-replicas.md) attacked this half on real processes.

## What it costs

- After a blackout in which a machine dies, its partitions wait for an operator. That is likelier than the loss which it prevents. One rack's loss, reboots in turn, crashes of processes, and a blackout from which all return need none.
- One small write to memory after each sync of the journal. It was not timed by itself.
