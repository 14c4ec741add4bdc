# status-hides-a-name-that-a-drained-broker-holds

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** In `status-hides-a-name-that-a-drained-broker-holds`, a topic's creation was refused for ever, and the status showed nothing. No release had this bug.

**The cause.** The finding passed over brokers that were no longer on record, and over members that had been replaced. Those are the holds that never end by themselves.

**The fix.** It shows both, in the words of the refusal.

**The tests.** The case.
