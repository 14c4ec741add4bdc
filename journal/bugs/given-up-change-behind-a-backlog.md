# given-up-change-behind-a-backlog

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the clients, at `4cce615`.

**How it showed.** Stock librdkafka asked a broker that had just been unplugged for 26 deletions, and gave up. When the cable was back, the last of them deleted a new topic of that name, with its record.

**The cause.** Since [the repair of pipelined requests](pipelined-admin-refused-for-good.md), a hold is handed on for 2 s only. The end of a long backlog came up later than that, and passed for new.

**The fix** is [the wait for the client's acknowledgement](given-up-change-undoes-a-later-one.md). No change goes in behind a slow request until the client's kernel has taken that answer, so the backlog of a client that has gone does not move.
A proxy acknowledges in its client's place, and that road is listed as left there.

**The tests.** The two cases of `cases/backlogs.py` failed in 3 runs of 3 on `4cce615`, and held in 3 of 3 with the fix. CI runs `given-up-change-behind-a-long-backlog`. A unit test went with its mechanism, in `334d4cfa`.

**The cost** is told with the fix.
