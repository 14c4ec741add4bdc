# hang-up-ends-the-admin-of-an-older-sarama

**Status:** open, no time. **Kind:** C.

**What is left:** After a broker has hung up on one of its lists, an admin client of Sarama 1.45 fails every list until it is made anew. Version 1.62 recovers.

**Met:** in one fault.

**Test:** `hang-up-ends-the-admin-of-an-older-sarama`.

**Found by:** an independent check of the fixes after 0.3.0.

It comes from [closing the connection](kafka-go-lists-some-groups-without-an-error.md) where that client would take a refusal for an empty list. It never connects again. The wrong list was worse, so the fix stays.

**A fix to try.** Hold such a list until it can be answered.
