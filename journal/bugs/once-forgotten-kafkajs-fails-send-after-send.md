# once-forgotten-kafkajs-fails-send-after-send

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** After one record that was too large, 1,009 of 1,200 sends failed, and 80 with 0.5.0. Amid faults a producer without keys failed 831 sends after a broker's pause. Parts of those sends were stored, and the brokers told of evictions that had not happened.

**The cause.** A producer that begins midway has `has_skipped` for good, so each batch that it winds back is `Unknowable`, even behind an abandoned one. KafkaJS then winds back the send's other partitions, whose batches were stored, and those refuse the next send.

**The fix.** A wound-back batch that begins as the last one did is judged against that, whatever was skipped before.

**The tests.** Both cases, and `a_producer_that_began_midway_goes_on_after_a_send_that_failed_in_part`.
