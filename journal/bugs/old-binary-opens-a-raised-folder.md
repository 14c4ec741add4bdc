# old-binary-opens-a-raised-folder

**Status:** open, not reproduced. **Kind:** E.

**What is left:** A broker that has yet to hear of a raise stores transactions in a folder that an older binary still opens.

**Met:** in rare faults.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** `Follower::append`; `Replicas::handle_image`. A follower with late metadata stores transactions in a folder of format 9. An old binary may open it, and drop them from the checkpoint (U3).
