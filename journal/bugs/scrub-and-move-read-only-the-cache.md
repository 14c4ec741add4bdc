# scrub-and-move-read-only-the-cache

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `scrub-and-move-read-only-the-cache` a byte changed on one of two disks, under its page cache. The scrub saw nothing, and a move gave up the sound copy.

**The cause.** Both read through the page cache.

**The fix.** Both drop the cache of what they are about to read, in segments and in shared files. Direct reads were not tried: an ordinary read would then have found the cached bytes sound, and taken the finding back.

**The tests.** The case, and `the_scrub_and_a_verification_find_damage_under_the_page_cache`, for which the simulated disk got a cache.

**The cost.** A reader near the scrub finds up to 2 MiB on either side uncached. Pages that have yet to be written stay in the cache.
