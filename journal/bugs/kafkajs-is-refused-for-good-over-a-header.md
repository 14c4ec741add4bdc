# kafkajs-is-refused-for-good-over-a-header

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes, before their release.

**How it showed.** KafkaJS wound a sequence back, and its next records differed from the stored one only in a header. All 20 were refused.

**The cause.** Such a batch is [neither a retry nor new](retry-with-another-header-is-stored-twice.md). A client shows that it has read the refusal by sending another first record, and only keys and values counted for that.

**The fix.** Headers count too, but for repeated names. Only the first such batch fails.

**The tests.** The case of this name, and `a_client_that_has_heard_that_refusal_may_go_on_with_yet_other_headers`.
