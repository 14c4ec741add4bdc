# once-forgotten-kafkajs-fails-send-after-send

**Status:** open, no time. **Kind:** C.

**Feature:** producing. **Title:** An idempotent KafkaJS that was once forgotten can fail nearly every send.

**What is left:** If an idempotent KafkaJS has been silent for two days or has outlived its topic, and any later send fails in part, nearly all its sends to several partitions fail from then on. Make the producer anew after UNKNOWN_SERVER_ERROR.

**Met:** in one fault.

**Test:** `once-forgotten-kafkajs-fails-send-after-send` and `kafkajs-that-outlived-its-topic-fails-send-after-send`.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** After one record that was too large, 1,009 of 1,200 sends failed, and 80 with 0.5.0. Amid faults a producer without keys failed 831 sends after a broker's pause. Parts of those sends were stored, and the brokers told of evictions that had not happened.

**The cause.** A producer that begins midway has `has_skipped` for good, so each batch that it winds back is `Unknowable`, even behind an abandoned one. KafkaJS then winds back the send's other partitions, whose batches were stored, and those refuse the next send.

**A fix to try:** Let a batch that begins as the last one did be judged against that one, whatever was skipped before.
