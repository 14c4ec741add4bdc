# two-cut-off-brokers-keep-their-producers

**Status:** open, no time. **Kind:** C.

**What is left:** If two brokers that share a partition are cut off together, and clients still reach them, stock clients stay with the old leader until the cut ends. Their writes fail, and they read nothing.

**Met:** in one fault.

**Test:** `two-cut-off-brokers-keep-their-producers`, `deposed-leader-keeps-a-session-at-its-old-end`.

**Found by:** an independent check of the fixes after 0.3.0.

**The cause.** A broker counts as cut off only if it hears no controller and no peer at all. With one peer it goes on answering Metadata from its old image, which names itself as the leader.

**A fix to try.** Close a connection that asks about a partition which this broker leads and cannot confirm. It must not shut clients out of the partitions that go on without a controller (P29).
