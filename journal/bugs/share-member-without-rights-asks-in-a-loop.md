# share-member-without-rights-asks-in-a-loop

**Status:** open, not reproduced. **Kind:** E.

**Feature:** consuming. **Title:** A share member without rights asks in a tight loop.

**What is left:** A share member without rights asks 10,000 times a second.

**Met:** in one fault.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

See [the check of share groups](../check-of-share-groups.md).
