# lone-replica-hides-the-tail

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

A replica that was left alone did not serve what its dead leader had acknowledged in the last 25 ms. A follower learnt the high watermark after the producer had its acknowledgement, so it could not tell
the last acknowledged records from ones that only it held. If it served those, they could disappear with its disk.

**The rule now** is that a write is acknowledged only once every in-sync replica has synced it, and then has synced a high watermark above it. The same rule ends
[restarted-lone-leader-hides-more](restarted-lone-leader-hides-more.md) and [last-second-cut-without-alarm](last-second-cut-without-alarm.md). A follower is vouched for only once it has synced that high watermark too.

No cheaper rule will do. Take one write, and two histories: in one it was acknowledged, and in the other only this replica got it. The first must be served and the second must not be. So this replica
must learn something after the others have synced, and before the acknowledgement. To know it after a restart, it must sync it.

`replicas::a_replica_that_is_left_alone_serves_the_last_write` was expected to fail, and did until this fix. The seeds check the rule at one acknowledgement in a hundred, on a copy of each trusted disk
whose power is cut (`check/synced.rs`), in runs where no disk has forgotten anything yet. The planted bug is `write-is-acknowledged-at-its-commit`.

**The cost is large:** every write waits for two syncs and two round trips, where it waited for one of each. In the simulator's cluster of nine the slowest 1% went from 4.8 to 8.3 ms.
Followers send one more kind of message, so brokers of the last version cannot run beside these. The files are as they were.

Two first attempts failed existing scripts. With the second round left out of a peer's timing, a broker that was 50 ms late was demoted too slowly. With both offsets in every answer, a follower
behind a narrow link slowed writes by more than half.

An independent check killed the leader of two copies under load, or both and forced the follower, in eight trials on real processes. The lone replica served every acknowledged record.

Records that were committed and not yet acknowledged can be read at the leader. A successor that is left alone may hide those, and gives no latest offset while it has such a tail.

**Since then.** The proof above is wrong for a replica that is still running: it need only learn that its *leader* has synced, and can while it syncs itself. [One round](../one-round.md) was built on that, and removed: it serves the tail, but cannot raise an exact alarm.
