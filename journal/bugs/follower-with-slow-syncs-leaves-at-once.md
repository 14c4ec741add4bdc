# follower-with-slow-syncs-leaves-at-once

**Status:** open, not reproduced. **Kind:** E.

**What is left:** A follower whose syncs take 300 ms can be out of the in-sync set after the first write.

**Met:** in overload.

**Found by:** a run of all the cases.

`every-copy-syncs-first` needs that follower in sync for one write, and so cannot check its promise. On one machine it missed that premise in all of six runs, and in all of four on 0.3.0. No cause was traced, and the case is unchanged.

**What was tried.** The same fault with a single write with `acks=-1`, in three runs on a busy machine. In two the follower was still in sync after it. The other failed before it looked, in a step that was not identified.
In a fourth, the first write took 2.1 s and the next three got REQUEST_TIMED_OUT, while the follower stayed in sync. So the words of `every-copy-syncs-first` may mislead: it also says them if no write is acknowledged.
