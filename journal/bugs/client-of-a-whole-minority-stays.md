# client-of-a-whole-minority-stays

**Status:** partly fixed. **Kind:** C.

**Feature:** failover. **Title:** A client can stay for over a minute with brokers that are cut off together.

**What is left:** If several brokers are cut off together, a client that also uses a partition which lies wholly among them, or a librdkafka whose only seed is among them, can stay with an old leader for over a minute.

**Met:** in one fault.

**Test:** `client-of-a-whole-minority-stays`, `two-cut-off-brokers-keep-librdkafka`.

**Found by:** a run of all the cases.

Each [hang-up](two-cut-off-brokers-keep-their-producers.md) is only a chance that the client asks elsewhere. The first case failed in one run of five, and the second in three of fourteen. There librdkafka went back to its seed, which still named its neighbour as the leader.

**What was done.** A broker now names no leader on its own side of a cut, if the partition needs a broker beyond it. Each case then held in six runs of six, which is too few to show that chance has gone.
