# kafkajs-is-hung-up-on-for-good

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** A consumer of twelve partitions starts a second after its gateway was paused. The broker goes on 10 s later. For the minute that was watched, each fetch is hung up on as `gateway_changed`. With one partition it reads, and so it did before [that fix](demoted-gateway-delivers-a-record-twice.md).

**The cause.** `may_fetch_twice` (`api/src/gateway/changes.rs`) knows a returning fetch by a checksum of its positions, in the request's order. KafkaJS shuffles the partitions of every fetch, so it is not known again. Each hang-up also tells all brokers of the contest anew, which renews its six minutes.

**The fix.** The positions are sorted, and a hang-up no longer prolongs its own broker's doubt.

**The tests.** The case, and `a_consumer_is_hung_up_on_once_at_its_new_gateway_if_the_old_one_still_serves`, whose fetches now have two partitions in either order.
