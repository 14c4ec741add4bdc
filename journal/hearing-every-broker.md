# Every broker is heard after a blackout

Voters that have all gone back see a plain blackout. Other brokers may know better, but nothing waited for them, so [an old retention deleted records, and old replicas led](bugs/old-voters-go-on-without-a-later-one.md).

| Option | |
|---|---|
| No controller until every registered broker has answered | It closes both. But one dead machine of 300 would stop the cluster. Not built. |
| Wait a few seconds for all, and then go on | The retention would delete a few seconds later. |
| **Go on, but hold what cannot be undone** | Chosen. |

## The rules

A controller that rests on restarted voters lists every broker as *unheard*, no later than the first registration. It asks each for the newest entry that it has known, and strikes it off once that run has answered and registered. This needs cluster version 11.

| While | This waits |
|---|---|
| Any broker is unheard | Retention, compaction and the expiry of commits |
| An unheard broker is live on record | Elections among restarted replicas, for up to 5 s |
| The unheard could hold a whole ISR of a partition | Its election ([why](waiting-for-a-later-isr.md)). Without the alarm, one that has [answered and cannot register](bugs/broker-that-cannot-register-stays-unheard.md) does not count. |
| The alarm says that decisions are lost | Those elections, for every unheard broker and then 2 s, in which logs without a replica on record are reported. An unheard broker is no heir. |

An absent broker is struck off by `shoal gone`, by `auto.gone.after.ms`, by a drain, and when the alarm is acknowledged. In 0.4.0 it was also struck off once any disk was fuller than `move.max.disk.percent`.

**The alarm has no window.** The state keeps the last index of each of 1,000 terms, so a witness can be compared long after its entry has left the log.

**A late voter puts configs back.** With only the rules above, the first case kept its 100 records, but the confirmed retention was gone, and the snapshot had overwritten the one log that had it. A broker now keeps the image that another history's snapshot replaces, and offers its configs while the alarm is open.
The controller takes each key that nobody has decided since the histories parted, and notes an event. That image is only in memory. Users and ACLs are not merged, since two histories of rights can add up to what neither allowed.

## Rejected

- **Admitting a broker only once the controller has heard its word.** A broker that is cut off from the controller alone registers by a detour, and would never be admitted.
- **Striking a broker off when it registers.** One that has stayed up never registers again, and a registration can overtake the call that raises the alarm.
