# stranger-demotes

**Status:** fixed. **Kind:** D.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A stranger's costly ApiVersions got a healthy broker demoted, since work before a login was on nobody's account.

In [the scheduler](../scheduler.md) all strangers are one tenant, and a broker tells its peers how long they have kept it busy. The tests are `time::strangers_together_get_a_fifth_beside_any_number_of_users` and
`hostile::a_broker_that_strangers_keep_busy_names_them_and_is_not_taken_for_ill`. The case holds.
