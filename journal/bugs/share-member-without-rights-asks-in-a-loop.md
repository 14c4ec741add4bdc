# share-member-without-rights-asks-in-a-loop

**Status:** fixed. **Kind:** E.

**Found by:** [the check of share groups](../check-of-share-groups.md).

**How it showed.** A member of librdkafka that may not read its topic asked 10,000 times a second.

**The cause.** A ShareFetch with an error is answered at once, and that client repeats it at once.

**The fix.** After a ShareFetch that brings no record, and has an error that neither a new session nor another leader would end, the connection is not read for 100 ms. Those are missing rights and unknown topics.
To delay the answer would have needed a place among the delayed requests, and told the application later.

**The test.** `a_share_member_without_rights_is_paused_after_each_refusal`.

**The cost.** Beside a forbidden or deleted topic, a member's other records at that broker come up to 100 ms later.
