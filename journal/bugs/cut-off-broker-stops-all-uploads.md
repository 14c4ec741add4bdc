# cut-off-broker-stops-all-uploads

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes. No release had it.

**How it showed.** One broker was cut off from its peers, but reached the store. The others restarted together. They uploaded nothing, and so trimmed no local copy, until that broker was killed or its link mended. N70.

**The cause.** A fix for [a clone at the same addresses](clone-at-the-same-addresses-uploads-at-first.md) made uploads wait until the run held the store.
The cut-off broker was live by its own stale metadata, and kept beating with the old runs. So the pulse neither named the new runs nor stood still.

**The fix.** That fix is undone.

**The tests.** The case of this name, and `cut-off-broker-of-five-stops-all-uploads`.

**The cost.** The clone's false alarm is back.
