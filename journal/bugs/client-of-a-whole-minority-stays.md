# client-of-a-whole-minority-stays

**Status:** partly fixed. **Kind:** C.

**What is left:** If several brokers are cut off together, a client that also uses a partition which lies wholly among them can stay with an old leader for over a minute.

**Met:** in one fault.

**Test:** `client-of-a-whole-minority-stays`.

**Found by:** a run of all the cases.

Each [hang-up](two-cut-off-brokers-keep-their-producers.md) is only a chance that the client asks elsewhere. The case failed in one run of five. In that run `two-cut-off-brokers-keep-librdkafka`, whose only seed is behind the cut, failed too. Connections that only ask the way are since closed sooner.
