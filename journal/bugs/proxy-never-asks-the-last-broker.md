# proxy-never-asks-the-last-broker

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `proxy-never-asks-the-last-broker`, a fenced broker returned and took over. The proxy went on shutting its clients out.

**The cause.** The proxy asked for verdicts only at brokers that it took to be unfenced, and those were all lost.

**The fix.** It also asks any broker that has lately shown itself in touch with a controller. Plain backup servers would not do, since the lost brokers are never marked down.

**The tests.** The case.

**The cost.** One more request a second to each broker. An existing configuration must be generated again.
