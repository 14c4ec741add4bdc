# guessing-not-slowed

**Status:** partly fixed. **Kind:** D.

**Feature:** security. **Title:** Weak secrets and passwords can be guessed quickly.

**What is left:** Whoever sees the brokers' traffic can test guesses of the cluster's secret, with or without TLS. A new cluster refuses a short one. Make it random, with `openssl rand -hex 16`. A guesser with thousands of connections, or at an address from which its victim has logged in, still gets thousands of SCRAM guesses a second. Use long random passwords. `a_recorded_letter_confirms_no_guess_of_the_secret` is expected to fail. `login::a_scram_guesser_gains_nothing_by_more_connections` is expected to fail.

**Met:** under attack.

**Test:** `a_scram_guesser_gains_nothing_by_more_connections`, `a_recorded_letter_confirms_no_guess_of_the_secret`.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

## SCRAM guesses

A broker judged proofs as fast as they came. Now a network that has given a wrong proof for a user in the last minute is told further verdicts for that user only in its turn, and all such networks rest together for
50 ms after each wrong one (`api/src/security/proof_verdicts.rs`). A right proof waits too, or silence would be an answer. No other user and no other network waits.

No verdict waits for over 3 s, or for over 100 ms where that user has logged in since the broker started. So a guess beyond the 20 a second costs a connection for that long. The 16,384 places for strangers then
allow about 5,500 a second at each broker, and at a familiar address little is slowed. Each address also gets one guess a minute for each user without waiting.

**A first version** had no longest wait, and held every guesser to 20 a second. A stranger behind the same proxy could then keep a named user out with 200 connections, and so could a fleet that had missed a change of password. An independent check
judged that the worse bug. The two cannot both be closed: until the verdict, a user and a guesser with its name and address differ in nothing, so a limit of R a second makes the user wait for C/R behind C connections.

The tests are `scram_guesses_are_checked_slowly` and the two after it in `api/tests/api/login.rs`, which failed with the turns taken out, and `a_scram_guesser_behind_the_same_proxy_…`. The first version kept its user out.
On real processes, a guesser with one connection at a time got 61 verdicts in 3 s, where it had got 6,402.

**Cost.** Beside guessers that use its name, a user's first login from an address may take 3 s longer, if they share that address or it has just mistyped. Later ones may take 100 ms longer. Meanwhile the login keeps a stranger's place, so a guesser at
its address that also opens as many connections in 3 s as there are places (16,384, or fewer at a full broker) pushes it out. An independent check found that by reading. Before, that took as many within a few milliseconds.

## Salts

A decoy's salt differed from broker to broker and always had 32 bytes, where a real one is the same everywhere and looks as its tool made it. Decoys now come from one random key in the metadata, and take the length,
the alphabet and the iterations of the real credentials (`auth/src/decoys.rs`). Brokers propose a key once the cluster has a user, and the first stays. It is kept as the credential of the empty name, so no format changed.
An earlier version lists that name as a user. The tests are `the_salt_of_an_unknown_user_is_the_same_…` and `the_salts_of_unknown_users_look_as_the_real_ones_do`. Both failed with the key and the models ignored.
Three real brokers showed one salt for an unknown name, before and after a restart of all, where they had shown six.

A stranger who watches one name for long still sees its salt change when the user is made or given a password. One whose credential has a style that none of the first 1,000 users has stands out, and so does `admin`.
A stranger at an address from which a user has logged in can tell that by the shorter wait. The time of a PLAIN check still shows a user whose credential is not the usual SHA-256 with 4,096 iterations.

## The secret

A broker must tell a member's first datagram from a stranger's with nothing but the secret, so each datagram tests a guess. Closing that takes a password-authenticated key exchange between every two brokers before they gossip,
which is what [gossip avoids](../peer-authentication.md#udp). Stretching the secret would add about 17 bits, where a random one has 128, and old and new brokers could not talk. Refusing a short secret would stop clusters that
have one at their upgrade. A broker warns of it, and it [can be changed](../../docs/guides/security.md#changing-the-secret) broker by broker. Neither of the first two was built, and [only a new cluster refuses a weak one](weak-secret-founds-a-cluster.md).

No change closes it while a broker of 0.3.0 must be able to join. That broker decides from a datagram and the secret alone, so whoever has recorded one that it would take can make the same decision with a guess.
A key exchange could therefore begin only once the cluster's version is raised, and a broker without metadata, which does not know the version, would have to be told by its operator.
