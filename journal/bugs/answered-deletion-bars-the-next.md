# answered-deletion-bars-the-next

**Status:** partly fixed. **Kind:** E.

**Feature:** admin. **Title:** Deleting a topic's namesake can be refused once.

**What is left:** A deletion by name gets POLICY_VIOLATION once, if an idle client with the same client id deleted an earlier topic of that name within two minutes. That spares librdkafka, and mostly Java. Ask again.

**Met:** in one fault.

**Test:** `nor_is_that_of_a_second_franz_go`.

**Found by:** an independent check of the fixes after 0.3.0.

It came with the fix of [a deletion that took two topics](franz-go-deletes-two-topics.md), which was worse. A broker cannot tell a client that has read its answer and stays idle from one that has given up and left its socket open.

**The fix.** Librdkafka never repeats a deletion by itself, so it is never refused. Java is not if its correlation id shows another client. The case of this name failed before, and `a_deletion_of_librdkafka_is_never_taken_for_a_repeat` shows the first.
