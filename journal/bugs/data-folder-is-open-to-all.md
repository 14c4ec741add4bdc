# data-folder-is-open-to-all

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.3.0.

**How it showed.** Any user of the machine could read a broker's records and credentials.

**The cause.** Its folders were made with the umask's rights.

**The fix.** Every folder that a broker makes has the mode 0700. One that is there already keeps its mode, since an operator may have chosen it.

**The tests.** The case `data-folder-is-open-to-all`, which failed before.

**The cost.** Folders of earlier releases need `chmod 700`, as the changelog says.
