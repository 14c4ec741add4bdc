# old-handshake-cannot-log-in

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.4.0.

**How it showed.** kafka-python 2.0.2, Karapace's aiokafka 0.12 and ruby-kafka could not log in. They do on Kafka.

**The cause.** Version 0 of SaslHandshake was advertised and refused, since the tokens that follow it have no headers.

**The fix.** After that version the scheduler has each frame read as a token, until the connection is welcomed or closed. The login itself is the same, with the same limits. A failure is told by hanging up, as by Kafka.

**The tests.** The case of this name and `old-handshake-cannot-log-in-with-tls` run the two Python clients. `bare-tokens-end-with-the-login` and `after_version_0_of_the_handshake_tokens_travel_bare_and_a_failure_is_a_hang_up` send the bytes by hand. ruby-kafka was not run.
