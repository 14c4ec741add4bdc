# plain-lock-out

**Status:** fixed. **Kind:** D.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

Wrong PLAIN passwords from 1,500 addresses kept out every user whose password the broker had not yet seen. Each wrong guess rested the one queue for 50 ms, and a login has 10 s.

An address that has guessed wrong is now remembered as a guesser for a minute (`base/src/guessers.rs`), and an IPv6 /64 is one address. Guessers go last and share the rest, and nobody else waits for it
(`api/src/security/password_checks.rs`). The test is `guessers_at_many_addresses_rest_together_and_a_newcomer_waits_for_none_of_them`, which failed with guessers forgotten. The case failed, and holds.
[One test was changed](../replaced-tests.md#logins).

It cost two things. Each address gets one guess a minute outside the 20 a second that all guessers share. And a user who mistypes waits among the guessers for a minute.
