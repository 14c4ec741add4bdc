# demoted-leader-keeps-it

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

**How it showed.** A leader whose disk hung was cut off from its only follower, which had restarted. It kept the partition, though the follower had every record.

**The cause.** A demoted leader made way only for two restarted replicas ([useless-brokers](../useless-brokers.md)).

**The fix.** It makes way for one too. In the leaderless epoch both report, and the follower wins only if it reaches as far as the leader may have committed. Otherwise the leader wins again, and stays until the state of either broker changes.
Neither `shoal gone` nor `auto.gone.after.ms` lets a lone follower do without the report of a leader that is up.

A leader that is demoted for its metadata or its data thread could not report, and stays. Nobody can then tell a sound disk from an old one, as in [wiped-plus-dead-stops](wiped-plus-dead-stops.md).

**What failed.** The first try had neither exception. With `auto.gone.after.ms`, the follower then won unseen against a leader that was up, which an older script caught.

**The tests.** In `lost_leaders.rs`: `a_demoted_leader_makes_way_for_a_lone_restarted_follower`, and for the other side `a_lone_follower_on_an_old_disk_never_succeeds_a_demoted_leader`.

**The cost.** Such a partition has no leader until both have reported.

Seed 78017661, which was taken for this bug, had [another cause](demoted-leader-comes-back.md).
