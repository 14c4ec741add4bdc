# stopped-brokers-fast-clocks-refuse-certificates

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes.

**How it showed.** Two clocks of three leapt a day ahead, and those brokers were stopped. The third, whose clock was right, went on refusing a valid certificate as expired. No release had this:
it came with the fix of [certificates-go-by-one-clock](certificates-go-by-one-clock.md).

**The cause.** `Clocks::guess` carried the last agreed date on without limit, and logins went by it.

**The fix.** For logins it counts for 6 s after the answers behind it have lapsed, and then the broker's own clock does, [if most clocks that it hears side with that](one-clock-decides-logins-while-a-broker-is-down.md). It cannot end at once: a leap of that clock voids all answers, and would end connections before the next are in.
Timestamps go on by the carried date, as before.

**The tests.** `a_majority_that_has_gone_soon_overrules_no_clock_for_logins`, and the case.

**The cost.** A broker that hears no other, and whose own clock is wrong, judges certificates and tokens by that clock, as in 0.3.0 and in Kafka. It cannot tell whether its clock or the absent ones were wrong.
