# spin-after-a-flood

**Status:** open, no time. **Kind:** C.

**What is left:** In three seeds of 100,000, a broker's data thread took turn after turn without work, just after its processor had been slow. No record is known to be lost by it. Restart a broker that keeps a core busy without traffic. `the_data_thread_rests_after_a_flood` is expected to fail.

The seeds are 78064033, 78072337 and 78088217, at `806633e`. In at least two of them a flood had just ended. The cause is not known, nor whether the thread would have come to rest. No fix was tried.
