# new-config-value-stops-the-controller

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0.

**How it showed.** At cluster version 9 a topic was given `local.retention.bytes=-1`, which 0.2.0 cannot read. In `new-config-value-stops-the-controller` no entry committed from then on.
In `new-config-value-bars-the-way-back` the old binary no longer started.

**The cause.** Only new keys waited for their version, and not new values of old keys.

**The fix.** `LATER_KEYS` also names the only values that a key may have before its version. A comparison of the parsers' source with that of 0.2.0 found three such keys.

**The tests.** Both cases, and `a_value_that_an_older_broker_cannot_read_waits_for_its_version`.

**What it does not cover.** A controller whose entries do not commit for another reason can still be called Healthy. No test gives every setting to the old binary.
