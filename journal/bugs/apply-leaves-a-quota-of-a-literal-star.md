# apply-leaves-a-quota-of-a-literal-star

**Status:** open, not reproduced. **Kind:** B.

**Feature:** admin. **Title:** `apply` cannot remove a quota of the literal user `*`.

**What is left:** `shoal apply` says that it has removed a quota of the literal user `*`, which stays. Kafka's tools can remove it.

**Met:** in rare faults.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

It was seen once. A file writes each user's default as `*` too.
