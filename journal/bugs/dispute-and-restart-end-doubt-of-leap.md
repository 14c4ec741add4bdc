# dispute-and-restart-end-doubt-of-leap

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fix of [restart-ends-doubt-of-leap-forward](restart-ends-doubt-of-leap-forward.md), at `e117f71`.

**How it showed.** All clocks leapt 4,000 s ahead, which was doubted. They were then 10 s apart for 16 s, in which one broker restarted. Once they agreed again, the doubt was gone, and so were 100 records that were a minute old, under a retention of an hour.

**The cause.** Only the brokers' reports in the metadata carry such a doubt over a restart. A report of a dispute took the place of that of the leap.

**The fix.** A leap stays on record until the clocks agree on a date that is believed.

**The tests.** `clocks::tests::a_dispute_does_not_take_a_leap_off_the_record`, and the case of this name. Both fail without the fix. Only the case is left since `f79a3b04` replaced the mechanism.

**What it does not cover.** A leap after which the clocks disagree at once is never put on record, as an independent check of this fix showed. That is listed as left of [clocks-wrong-together](clocks-wrong-together.md). To treat every dispute as a leap would cast doubt on right clocks after quick restarts.

**The cost.** During such a dispute `shoal status` goes on speaking of the leap.
