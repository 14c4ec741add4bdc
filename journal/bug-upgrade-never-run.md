# upgrade-never-run

**Status:** open, no time. **Kind:** E.

**What is left:** No cluster of mixed versions has been run, and an older broker exits on a record that it does not know. Upgrade all brokers together. `state::tests::a_record_of_the_next_version_does_not_stop_a_broker` is expected to fail.

Brokers do not agree on a version before the controller writes a new kind of record. No fix was tried in this round.

Brokers of `51b49a6` and later ones refuse each other's connections. Its folders are of format 6, which is read as it is and then marked 7, so that the older broker cannot misread what is added.
