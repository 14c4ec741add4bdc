# crowded-dashboard

**Status:** fixed. **Kind:** D.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A stranger kept 110 wrong passwords waiting, and a rightful user at another address waited 12 s for each request. All new passwords stood in one queue.

Addresses now take turns, and [guessers](plain-lock-out.md) together have one place in the queue (`http/src/password_checks.rs`). The test is `a_newcomer_waits_for_one_guess_however_many_guessers_wait`,
which failed with guessers forgotten. The case failed, and holds. Behind a proxy all callers are one address, so a user's first request still waits there for the guessers. Its later ones now do too, for a minute or while they use its name.
