# four-tests-fail-on-a-starved-machine

**Status:** open, not reproduced. **Kind:** E.

**Feature:** failover. **Title:** Demotions, rebuilds and logins can be late without an idle core.

**What is left:** On a machine with no idle core, a stuttering controller may keep its partitions, a rebuild or a group may be late, and a flood may hold up a login.

**Met:** in overload.

**Found by:** a run of CI beside builds, at a load of about 100 on 32 cores.

These failed there, and passed unchanged at a load of 25. No cause was traced.

- `slow::a_controller_that_stutters_loses_its_office_and_its_partitions`: it never came to lead nothing.
- `heavy::a_copy_that_was_sent_whole_segments_is_not_lost_with_the_power`: no transfer was counted.
- `upgrades::so_does_one_with_a_consumer_group`: the group did not become stable and commit in time.
- `hostile::strangers_at_thousands_of_addresses_do_not_hold_up_a_login`: a login took too long.

The first failed again at a load of 160. A broker lags only by comparison with the others, for which its peers then waited 39 to 50 ms, against 218 to 264. So it was twice found to lag, and found cured within 7 s.

The fourth failed again at a load of about 95, and with it `costs::bombs_from_many_addresses_do_not_hold_up_a_cluster`, in which a request timed out.
