# nobody-demotes

**Status:** fixed. **Kind:** D.

**Found by:** not recorded. The survey of `a6a1108` lists it as reported of later work.

A user without rights kept asking the controller about 29,000 groups, and got it demoted and replaced. Each request took just under the 20 ms from which a broker counted itself as kept busy, and part of that went
on [an answer that nobody paid for](free-answers.md).

The answer is now part of the visit, and every visit of over 4 ms counts as keeping the broker busy (`node/src/scheduler/visit.rs`). The test is
`visits_that_are_too_short_to_be_throttled_are_still_no_fault_of_the_broker`, which failed without that. The case failed, and holds.
While such requests go on, peers excuse waits that a slow disk may really be causing. That was already so for longer ones.
