# two-waits-add-up

**Status:** open, no time. **Kind:** E.

**What is left:** With floating addresses, a partition can wait 17 s for a leader if its leader receives no metadata, both followers have restarted, and one of those was fenced for a moment and its address given to that leader. Nothing is lost, and the wait ends by itself. `open_bugs::two_waits_add_up` is expected to fail.

Seed 92003643 showed it, in a working tree after `eaaf552`. The fenced follower waits 12 s for its heir to give the address up, which is as long as a job of the heir's hook may last. Only then can the two followers hold an election, and they wait
5 s for the leader's report, in case both of their disks are old.

Each wait is for safety, and they cannot run together, since the leader makes way only for two followers that serve. We worked through shortening each, and built neither. To count the first from the heir's demotion would have gained under 3 s in that seed.
To drop the second for a broker that is demoted for its metadata would end the bug, but would let two old disks outvote a copy that was about to report.
