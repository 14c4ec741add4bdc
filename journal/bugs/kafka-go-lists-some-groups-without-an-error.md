# kafka-go-lists-some-groups-without-an-error

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** In `kafka-go-lists-some-groups-without-an-error` kafka-go listed 30 of 100 groups during a clean restart, with no error.

**The cause.** A broker [refuses its list](stock-list-misses-groups-in-a-clean-restart.md) while the sum may have a gap, and kafka-go drops the brokers' error codes.

**The fix.** A broker closes the connection in place of any such refusal, if the client is Sarama, or has asked for the versions without naming its software. Sarama [now keeps its connection](hang-up-ends-the-admin-of-an-older-sarama.md). Shoal's own tools are told as before.

**The tests.** The case, and `crates/api/tests/api/transaction_coordinator/failovers.rs`.

**The cost.** KafkaJS and other nameless clients get a closed connection where they would have understood the code.
