# namesakes-of-kafka-python-list-some-groups

**Status:** open, not reproduced. **Kind:** B.

**Feature:** admin. **Title:** Two clients of kafka-python on one machine can leave out the groups of a broker that is back.

**What is left:** If two admin clients of kafka-python share an address and a client id, one that started while a broker was away can list none of that broker's groups, for five minutes. Give each its own client id.

**Met:** in one fault.

**Found by:** reading, while [kafka-python-lists-no-groups-of-a-broker-that-is-back](kafka-python-lists-no-groups-of-a-broker-that-is-back.md) was fixed.

What was told over a connection that has since closed is known only by the client's name, and the other client replaces that note.
