# user-who-may-not-read-a-queue-has-its-records-given-up

**Status:** open, no time. **Kind:** A.

**Feature:** security. **Title:** A share session is not bound to its user.

**What is left:** A user with Read on a share group, and only Describe on its topic, can close members' sessions until their records are given up.

**Met:** under attack.

**Test:** `user-who-may-not-read-a-queue-has-its-records-given-up`.

**Found by:** an independent check of 0.5.0.

**How it showed.** A stock member could accept none of 20 records. It breaks P86, S3.

**The cause,** by reading. `Sessions::find` goes by group and member id alone.

**A fix to try.** Let only a session's own user continue, close or displace it.
