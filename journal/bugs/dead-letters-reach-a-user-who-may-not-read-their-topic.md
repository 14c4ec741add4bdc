# dead-letters-reach-a-user-who-may-not-read-their-topic

**Status:** open, no time. **Kind:** D.

**Feature:** security. **Title:** Dead letters carry records out of a topic.

**What is left:** A user with AlterConfigs on a share group can have its rejected records copied into a topic of its own, with no right to their topic.

**Met:** under attack.

**Test:** `dead-letters-reach-a-user-who-may-not-read-their-topic`.

**Found by:** an independent check of 0.5.0.

**How it showed.** Such a user read a rejected record's value. It breaks P86.

**The cause,** by reading. Nothing asks who may read the source.

**A fix to try.** Record who set those configs, and copy only what that user may read.
