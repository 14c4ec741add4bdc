# hung-voter-keeps-a-useless-leader

**Status:** fixed. **Kind:** C.

**Found by:** seed 140031641. At `e89a9c4e` it passes, but its trace still shows the 16 s without a decision.

**How it showed.** All five voters had restarted, and the metadata disk of one hung. The others excused it and elected a leader, which committed nothing until that disk was well.

**The cause.** A voter that cannot write still answers heartbeats. The leader so counted five followers, concluded that it needed no excuses, and dropped them. A commit then needed all five. Since it kept its office,
no voter noted the absence again, and `shoal gone` had nothing to excuse. The same happened without any excuse, if the disk hung just after its vote.

**The fix.** Only followers that can write end the excuses. And a leader that could commit if only such voters were excused steps down, so that the absence is shown and can be excused as any other.

| Option | Why not |
|---|---|
| A voter that cannot write never counts as following | A leader with a bare majority would step down for a full disk, and without a controller retention frees nothing. |
| The leader stays, and notes the absence itself | Followers, the status and the command would each need a second way to do what they do without a leader. |

**The test.** `voters::restarted_voters_go_on_without_one_whose_disk_hangs`, with the setting and with the command.
