# many-groups-freeze-the-health-checks

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `many-groups-freeze-the-health-checks`, one scrape of a broker with 30,000 groups kept `/livez` from answering for 13 to 62 s.

**The cause.** The client searched three whole answers once for each group, on the only HTTP thread.

**The fix.** It asks about 500 groups at a time, and indexes the answers by name. Other requests are served between the pieces.

**The tests.** The case.

**The cost.** More requests, each smaller.
