# commands-say-the-wrong-words

**Status:** open, not reproduced. **Kind:** E.

**Feature:** admin. **Title:** Several commands give a misleading reason.

**What is left:** Several commands act rightly, and give a misleading reason.

**Met:** in one fault.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

`shoal status` says Healthy above a line that nothing expires. `shoal produce` into a mirror says that a refused line may have got through. A restore of a deleted topic does not point to earlier backups. With every bootstrap broker down, the error names only the last. `group seek --share` against 0.4.0 says only "no version of API 91". The busiest tenant leaves out readers on I/O threads. `maintenance end` says "has left maintenance" of a broker that was not in it.
