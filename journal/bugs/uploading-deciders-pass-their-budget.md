# uploading-deciders-pass-their-budget

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

**How it showed.** By reading: sixteen [deciders](../lanes.md) that all upload could hold 512 MiB, for a budget of 128.

**The cause.** Each could begin an object of 32 MiB while it held less than its share, however small that was.

**The fix.** An object is no larger than a share, and the one object by which uploads may pass the budget is divided too. A decider that begins while others hold more than their new shares still adds its own, until those uploads end.

**The test.** `every_decider_uploads_and_together_they_keep_the_budget`.

**The cost.** While more than four deciders upload, objects are smaller: 8 MiB with sixteen.
