# restarted-broker-is-never-linked

**Status:** fixed. **Kind:** C.

**The bug,** in 0.5.0. If round trips between brokers took over 333 ms, or 200 ms with TLS, a restarted broker never caught up.

**Found by:** an independent check of 0.5.0.

**How it showed.** The broker registered and stayed "catching up", while the status said that there was nothing to do. It broke P115, P91 and P71.

**The cause.** A link had 1 s for its connect and its whole handshake, which take three round trips, or five with TLS. With that mended, two more rules barred the way. A new link was hung up on at the next review if the *peer* had been silent for 4 s, before it could carry an answer. And a follower could join an ISR only while it was under 250 ms behind, which is less than a round trip.

**The fix.** Each stage of a handshake has 5 s, and a second dial joins the one under way. A link is judged only once it is old enough to have been answered. A follower's lag counts beyond two usual round trips. See [slow-networks](../slow-networks.md).

**The test.** The cases `restarted-broker-is-never-linked` and `restarted-broker-with-tls-is-never-linked` fail on 0.5.0. `a_restarted_broker_is_linked_again` and `another_machine_is_lost_and_returns` run round trips of up to 1 s. We saw the second fail for the rule on new links alone.

**The cost.** A dial of a stalled broker fails after 5 s, and not 1 s. On a slow network a leader that is cut off gives way six round trips later.
