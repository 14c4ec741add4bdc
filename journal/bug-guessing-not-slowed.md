# guessing-not-slowed

**Status:** partly fixed. **Kind:** D.

**What is left:** Whoever sees the brokers' traffic can test guesses of the cluster's secret, with or without TLS. Make it random, with `openssl rand -hex 16`. And since SCRAM guesses are slowed, a guesser that has a user's name and address can keep its new logins out. `a_recorded_letter_confirms_no_guess_of_the_secret` is expected to fail. `login::a_scram_guesser_behind_the_same_proxy_does_not_keep_its_victim_out` is expected to fail.

## SCRAM guesses

A broker judged proofs as fast as they came. Now a network that has given a wrong proof for a user in the last minute is told further verdicts for that user only in its turn, and all such networks rest together for
50 ms after each wrong one (`api/src/security/proof_verdicts.rs`). A right proof waits too, or silence would be an answer. No other user and no other network waits.

A fleet that has missed a change of password looks like a guesser, since no two proofs are alike. So for an hour the rest is 1 ms at the addresses where the change ended a connection.

The tests are `scram_guesses_are_checked_slowly` and the three after it in `api/tests/api/login.rs`. All failed with the turns taken out.

**Cost.** Behind a shared proxy, a stranger with over 200 connections keeps out new logins of a user whose name it knows. So can guessers at 200 addresses, for a minute after that user mistypes.
No limit on guesses avoids the first: until the verdict the two differ in nothing, so they get turns alike. PLAIN has long paid the same. Each address still gets one guess a minute for each user outside the 20 a second,
every broker counts for itself, and whoever was logged in with a leaked password gets 1,000 a second at the new one for that hour. A broker that restarts forgets whom it ousted.

## Salts

A decoy's salt differed from broker to broker and always had 32 bytes, where a real one is the same everywhere and looks as its tool made it. Decoys now come from one random key in the metadata, and take the length,
the alphabet and the iterations of the real credentials (`auth/src/decoys.rs`). Brokers propose a key once the cluster has a user, and the first stays. It is kept as the credential of the empty name, so no format changed.
An earlier version lists that name as a user. The tests are `the_salt_of_an_unknown_user_is_the_same_…` and `the_salts_of_unknown_users_look_as_the_real_ones_do`. Both failed with the key and the models ignored.

A stranger who watches one name for long still sees its salt change when the user is made or given a password. One whose credential has a style that none of the first 1,000 users has stands out, and so does `admin`.
The time of a PLAIN check still shows a user whose credential is not the usual SHA-256 with 4,096 iterations.

## The secret

A broker must tell a member's first datagram from a stranger's with nothing but the secret, so each datagram tests a guess. Closing that takes a password-authenticated key exchange between every two brokers before they gossip,
which is what [gossip avoids](peer-authentication.md#udp). Stretching the secret would add about 17 bits, where a random one has 128, and old and new brokers could not talk. Refusing a short secret would stop clusters that
have one, since a secret cannot be changed broker by broker. None of the three was built.
