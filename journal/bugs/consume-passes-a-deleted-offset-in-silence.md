# consume-passes-a-deleted-offset-in-silence

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

**How it showed.** `shoal consume -p 0 --from 2 -n 1` printed a later record without a word, if offset 2 was deleted.

**The cause.** The offset was raised to the partition's start.

**The fix.** With `-p` the command fails, and names the first offset. Without, the offset is a bound for all partitions, and it says of each where it begins instead.

**The test.** The case of this name.
