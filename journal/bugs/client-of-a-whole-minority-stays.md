# client-of-a-whole-minority-stays

**Status:** partly fixed. **Kind:** C.

**What is left:** If several brokers are cut off together, a client that also uses a partition which lies wholly among them, or a librdkafka whose only seed is among them, can stay with an old leader for over a minute.

**Met:** in one fault.

**Test:** `client-of-a-whole-minority-stays`, `two-cut-off-brokers-keep-librdkafka`.

**Found by:** a run of all the cases.

Each [hang-up](two-cut-off-brokers-keep-their-producers.md) is only a chance that the client asks elsewhere. The first case failed in one run of five, and the second in three of fourteen. There librdkafka goes back to its seed, which still names its neighbour as the leader.

**A fix to try.** Name no leader behind the same cut either, if its partition needs a broker that is not heard.
