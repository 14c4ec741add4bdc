# init-beside-an-old-seed-ends-with-zero

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

**How it showed.** With one seed of 0.4.0 among three, `shoal init` ended with 0 and a warning. The old seed exits, and the others wait for it.

**The cause.** The command passed over a seed that no longer answered, and only warned of one that did not serve after 10 s.

**The fix.** It waits for every seed to serve, for as long as `--wait` says, and fails if one does not, or is silent for 10 s. The error says that the cluster is founded.

**The test.** The case of this name.
