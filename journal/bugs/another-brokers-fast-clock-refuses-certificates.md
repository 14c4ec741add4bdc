# another-brokers-fast-clock-refuses-certificates

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes.

**How it showed.** Of two brokers, one's clock was 25 hours ahead. The other restarted, and refused a valid client certificate as expired, though its own clock was right. So did one that restarted without a majority, after all clocks had been corrected. No release had this.

**The cause.** [An earlier fix](certificates-go-by-one-clock.md) judged certificates by the broker's estimate of the date, as tokens were. Until a date has been agreed in a run, that estimate is the latest that any clock has shown, or showed before a setback.

**The fix.** A date says whether it is such a guess. Certificates and tokens both go by `Timekeeper::date_for_logins`, which then gives the broker's own clock. To take whatever fits any clock would have let one slow clock admit expired tokens on every broker.

**The tests.** `only_a_majority_overrules_a_brokers_own_clock_for_logins`, and the cases `fast-clock-of-the-other-broker-refuses-certificates`, `fast-clock-beside-an-absent-voter-refuses-certificates`, `corrected-clocks-refuse-certificates` and `fast-clock-of-the-other-broker-refuses-tokens`.

**The cost.** A broker whose own clock is wrong goes by it, as in Kafka, until it has seen a majority agree.
