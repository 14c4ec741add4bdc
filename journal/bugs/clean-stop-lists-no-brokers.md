# clean-stop-lists-no-brokers

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the clients, and one of the operator's tools.

**How it showed.** Three brokers got SIGTERM together, and started again. One or two of 16 librdkafka clients then never connected again. One producer was watched for 400 s.

**The cause.** A broker that has handed over still answers for a moment. Once all had, Metadata listed no brokers. librdkafka forgets every broker that is not listed, and does not always go back to its bootstrap list.
That part is the client's, and was not traced. Kafka 4.4.0 was seen to give the same answer.

**The fix.** A broker closes the connection rather than answer Metadata with no brokers (`api/src/cluster/metadata.rs`).

**The tests.** `metadata::no_client_is_told_that_there_are_no_brokers` was seen to fail without the fix. The case has this bug's name. It also fails if a client is only told of no brokers.
The second check's case, `stop-all-strands-clients`, failed in 4 runs of 4 on `4cce615`. With the fix it held in 4 of 4, on one, three and six brokers.

**The cost.** None is known. A client may still be left with a list of only the last broker to stop, and then needs that one to return.
