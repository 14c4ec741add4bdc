# stopped-brokers-fast-clocks-refuse-certificates

**Status:** open, no time. **Kind:** E.

**What is left:** If most clocks leap ahead and those brokers then stop, a survivor with a right clock goes on refusing certificates by their date.

**Met:** in rare faults.

**Test:** `stopped-brokers-fast-clocks-refuse-certificates`.

**Found by:** an independent check of the fixes.

It is a regression of the fix of [certificates-go-by-one-clock](certificates-go-by-one-clock.md), which let an expired certificate in after one wrong clock. This takes two, and lets nobody in.

**The cause.** `Clocks::guess` carries the last agreed date on without limit.
