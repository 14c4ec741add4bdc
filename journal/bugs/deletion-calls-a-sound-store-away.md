# deletion-calls-a-sound-store-away

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** In `deletion-calls-a-sound-store-away` a topic of 1,100 objects was deleted from an S3 that answered in 0.25 s, and the status said that the store failed. No release had this.

**The cause.** Each object is deleted by a request of its own, but one job still took 1,000, and a job is overdue after 10 s.

**The fix.** A job takes 100. Retention takes at most 256, as before.

**The tests.** The case.

**The cost.** Ten times as many listings while a deleted topic is emptied. In a store that is a folder, each reads all of the topic's names.
