# apply-leaves-a-quota-of-a-literal-star

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

**How it showed.** `shoal apply` said that it had removed a quota of the literal user `*`, which stayed.

**The cause.** Commands and files write each user's default as `*` too. So the default was removed instead, and an export that was applied elsewhere limited every user.

**The fix.** The literal name is written `\*`, in files, lists and flags.

**The test.** The case of this name.
