# deposed-leader-tells-idle-fetches-of-no-change

**Status:** partly fixed. **Kind:** B.

**Feature:** consuming. **Title:** A deposed leader can show an old log start.

**What is left:** For some seconds a deposed leader can show an old log start in an empty answer to a full fetch. Ask for the earliest offset instead.

**Met:** in one fault.

**Test:** `nor_a_full_fetch_of_a_start`.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

It is the rest of [deposed-leader-tells-an-old-end](deposed-leader-tells-an-old-end.md) and [expired-records-return](expired-records-return.md).

**The cause.** A session looks only at partitions with news, so an idle one never came to the read barrier. And an answer without an end still had the start.

**The fix.** Before an empty answer, a few *sentinels* come to the barrier: partitions that together have every in-sync broker of the session. A peer's answer for one names the others that have moved.
If one does not pass, all come to it, and those that fail are told no end and no start.

**What failed.** Two forms also kept the start out of a full fetch that had not passed. A true leader whose metadata is a second late then tells none, and `a_fetch_tells_of_no_start_that_a_successor_may_lack` failed. We undid that.

**The test.** `a_leader_that_hears_nobody_tells_an_idle_session_of_no_end_and_no_start`.

**The cost.** An empty answer to a session takes one more round trip, and its sentinels are sought anew after each change of the metadata. It was not timed.

**What lost,** on reading. To bring every partition to the barrier would undo what sessions are for. An answer that has records still leaves idle partitions out, for as long as a change of the metadata takes to arrive.

It breaks P16.
