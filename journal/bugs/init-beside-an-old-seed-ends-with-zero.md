# init-beside-an-old-seed-ends-with-zero

**Status:** open, not reproduced. **Kind:** B.

**Feature:** admin. **Title:** `shoal init` can end with 0 though the cluster does not serve.

**What is left:** With one seed of 0.4.0 among three, `shoal init` ends with 0, and the cluster does not serve. Found a cluster on one release.

**Met:** in rare faults.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

See [the check of 0.5.0](../check-of-0.5.0.md).
