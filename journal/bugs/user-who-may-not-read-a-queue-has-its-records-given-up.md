# user-who-may-not-read-a-queue-has-its-records-given-up

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0.

**How it showed.** A stock member could accept none of 20 records. It breaks P86, S3.

**The cause.** `Sessions::find` goes by group and member id alone.

**The fix.** A session's name includes its user. Another user that names the same member gets a session of its own, so it cannot even take the name first.

**The tests.** On real processes, `user-who-may-not-read-a-queue-has-its-records-given-up`. The case failed without the fix.

**The cost.** None.
