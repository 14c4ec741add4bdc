# leap-of-the-clocks-aborts-transactions

**Status:** fixed. **Kind:** E.

**Found by:** a run of CI at 4bc2a0b6, whose logs are lost.

**How it showed.** In the case `returning-coordinator-fails-commits-of-kafkajs` all 20 commits failed with "an old epoch", and in `librdkafka-hangs-after-a-blackout` the producer failed.
Neither failed again by itself. Both fail in just that way if the brokers' wall clocks step forward by 70 s. [That the machine's clock had stepped](../steps-of-the-wall-clock.md) is an inference.

**The cause.** A new coordinator took an open transaction's age from the date, which all clocks can bring forward together. It then aborted a transaction of a few seconds for its time-out of 60,
and fenced the producer. Nothing was lost, and no answer was untrue. 0.4.0 does the same.

**The fix.** It goes on by running time from the timestamp of its log's last batch. A coordinator that has seen the date leap dates its open transactions anew, with the next record that it writes
(`transactions/src/shard/leaps.rs`). Nothing new is stored.

**The tests.** `a_leap_of_all_wall_clocks_times_no_transaction_out_at_a_new_coordinator`, and `nor_does_it_let_the_time_out_begin_anew` for clocks that are set back. Both were seen to fail without the fix.

**The cost.** Time for which all replicas are down no longer counts, so a transaction whose producer died in a blackout holds readers for the rest of its time-out. Its beginning, as described, moves with a leap or a blackout.
