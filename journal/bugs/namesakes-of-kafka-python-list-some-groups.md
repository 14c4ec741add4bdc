# namesakes-of-kafka-python-list-some-groups

**Status:** partly fixed. **Kind:** B.

**Feature:** admin. **Title:** Many clients of kafka-python on one machine can leave out the groups of a broker that is back.

**What is left:** If five or more admin clients of kafka-python share an address and a client id, or one does not ask again after an error, one that started while a broker was away can list none of its groups for five minutes. Give each its own client id.

**Met:** in rare faults.

**Test:** `nor_do_many_namesakes`.

**Found by:** reading, while [kafka-python-lists-no-groups-of-a-broker-that-is-back](kafka-python-lists-no-groups-of-a-broker-that-is-back.md) was fixed.

What was told over a connection that has since closed is known only by the client's name, and the other client replaces that note.

**The fix.** A name's note now has only the brokers that all its clients were told of. Each new connection that lists is hung up on once, four times at most, and the one that comes back passes.

**The test.** `nor_does_a_namesake_that_was_told_hide_it`.

**The cost.** Within six minutes of a return, up to three innocent namesakes fail one list each.

**Why the rest stays.** A new connection shows nothing of its client. Without that limit, a script that starts a client for each list could fail for six minutes.
