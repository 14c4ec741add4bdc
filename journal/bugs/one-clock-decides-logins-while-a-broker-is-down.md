# one-clock-decides-logins-while-a-broker-is-down

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of the fixes.

**How it showed.** One broker of three had a wrong clock, and another was stopped for 20 s. A slow clock then let an expired token or certificate write, and a fast one locked valid clients out. No release had this in that form.

**The cause.** The first fix of [stopped-brokers-fast-clocks-refuse-certificates](stopped-brokers-fast-clocks-refuse-certificates.md) let the agreed date lapse by its age alone, although the third clock still bore it out.

**The fix.** It lapses only if most of the clocks in hand are nearer to the broker's own.

**The tests.** `but_it_does_while_one_of_its_clocks_answers`, and the three cases of a stopped broker in `lab/cases/security/clocks.py`. All failed before.

**The cost.** None that we know of.
