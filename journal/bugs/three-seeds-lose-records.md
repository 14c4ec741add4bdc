# three-seeds-lose-records

**Status:** open, no time. **Kind:** A.

**What is left:** Three of 5,000 fresh seeds report a loss, and none has been traced, so a check may be at fault. In one, a deletion that its client had given up takes a new topic of that name. In two, with `one.round.acks.enable`, a record goes with no alarm after every broker's metadata is rolled back.

**Met:** in rare faults.

**Found by:** [fresh seeds](../fresh-seeds.md) at `e89a9c4e`, where they replay.

| Seed | The story |
|---|---|
| 140039270 | A late deletion, amid pauses. One round is on, but nothing suggests that it matters. |
| 140040318 | All metadata and two brokers' logs go back, the third broker is said to be gone, the topic is grown again, and its records are deleted. |
| 140040531 | All metadata goes back to just before a reassignment. |

None has a script yet.
