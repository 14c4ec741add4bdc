# Tests that early commits have changed

No test was deleted, and no assertion is weaker. Each of these built a state out of the old timing, in which a follower learnt of a commit only from its leader, one round trip after the write. With [early commits](../early-commits.md) the same steps no longer reached that state.

| Test | Change | Why |
|---|---|---|
| `committed_unbeknown` in `cast.rs`, and so every script that calls it | The leader's disk hangs too until its links are cut. The closing assertion now also covers an early commit. | The leader had delegated the commit before the cut, so the followers knew of it after all. Three scripts then failed in their set-up, or found a `committed` file where they expect an `unconfirmed` one. |
| `a_follower_that_has_only_a_new_leaders_high_watermark_is_not_admitted` | The same | The same: B knew the whole high watermark. |
| `any_broker_says_failing_for_as_long_as_a_leader_that_stays_takes_no_write` | The leader's link delays by 2.9 s in place of 1.6 s. | It needs writes that are overdue, which they are after 2.8 s. They crossed that link twice and now cross it once, so at 1.6 s all succeeded. |
| The planted bug `follower-is-admitted-early` | Its lines | It makes the same mistake. |

`a_broker_that_stays_slow_in_any_way_is_routed_around` failed too, on its link of 12 KB/s. It is unchanged, and the broker was fixed.
