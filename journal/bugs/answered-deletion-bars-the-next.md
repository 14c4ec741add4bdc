# answered-deletion-bars-the-next

**Status:** open, no time. **Kind:** E.

**Feature:** admin. **Title:** Deleting a topic's namesake can be refused once.

**What is left:** A deletion by name gets POLICY_VIOLATION once, if an idle client with the same client id deleted an earlier topic of that name within two minutes. Ask again.

**Met:** in one fault.

**Test:** `answered-deletion-bars-the-next`.

**Found by:** an independent check of the fixes after 0.3.0.

It came with the fix of [a deletion that took two topics](franz-go-deletes-two-topics.md), which was worse. A broker cannot tell a client that has read its answer and stays idle from one that has given up and left its socket open.
