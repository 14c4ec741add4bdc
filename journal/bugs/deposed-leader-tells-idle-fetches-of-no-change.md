# deposed-leader-tells-idle-fetches-of-no-change

**Status:** open, not reproduced. **Kind:** B.

**Feature:** consuming. **Title:** A deposed leader tells idle fetches that nothing has changed.

**What is left:** For some seconds a deposed leader can tell an idle fetch session that nothing has changed, and show an old log start.

**Met:** in one fault.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

It is the rest of [deposed-leader-tells-an-old-end](deposed-leader-tells-an-old-end.md) and [expired-records-return](expired-records-return.md).
