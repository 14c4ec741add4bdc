# recovery-from-before-the-upgrade-is-told-no-deed

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** In `recovery-from-before-the-upgrade-is-told-no-deed` backups of cluster version 10 were adopted beside a store with cards. Uploads stood, and the status called the store away and named no deed.

**The cause.** Version 10 records `NotOwned` as `Away` with its words, and the status gave the advice for `Away`.

**The fix.** The status reads it as it was meant.

**The tests.** The case. [Timelines](../timelines.md) have since replaced the deed.
