# quick-guessing

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

Once a user had logged in by PLAIN, a stranger tested 156 guesses a second where 20 are promised. A password that had fitted was accepted at once, so silence meant "wrong", and hanging up cancelled the check.

Hanging up on a guess now makes [a guesser](plain-lock-out.md). An address that has lately offered any other password for a user is answered only in its turn, even for the recognised one. The dashboard had the same hole, and has the same rule.
The test is `a_guesser_cannot_tell_a_recognised_password_by_a_quick_answer_even_if_it_hangs_up_on_the_others`, which failed with guessers forgotten. The case failed, and holds.
A client now waits behind a guesser that has both its address and its name, and can be kept out by it. SCRAM is not affected. A first version went by the address alone, so that one guesser
behind a proxy held up every user.

An independent check then found that a routine change of password made such a guesser: behind a proxy, 1,000 clients with the old password had 2 of 10 right logins hung up on. A wrong password that comes again is now refused
from memory, without a turn, since it tells nothing new. The test is `a_crowd_that_has_missed_a_change_of_password_costs_one_check_and_one_rest`. The case `plain-lock-out` now sends a new guess each time, to stay as strict.
