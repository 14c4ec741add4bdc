# rare-seeds-stall

**Status:** partly fixed. **Kind:** E.

**What is left:** Two of the last 65,000 fresh seeds failed, and more in earlier sweeps. Those that are not mended show a partition without a working leader for over 15 s, a late or declined take-over, or an alarm that closes late. None of them lost a record. Of the first four, [an election that waits twice](bug-election-waits-twice.md) is not fixed. `stalls::a_new_controller_does_not_wait_all_over_for_the_report_of_a_demoted_leader` is expected to fail.

**Found by:** the simulator's fresh seeds.

Four seeds of 100,000 failed at `806633e`, and again at `eaaf552`. Each had a cause of its own. The two that are fixed have scripts that were seen to fail without the fix.

| Seed | What failed | The cause |
|---|---|---|
| 78067319 | No working leader for 15 s | [A link that hung one way passed its trial](bug-half-hung-link-passes-its-trial.md). |
| 78094306 | No leader for 15 s | [A new controller waited all over for a report](bug-election-waits-twice.md). It is not fixed. |
| 78039099 | An address led to the wrong broker | [A broker was admitted after its address was retired](bug-retired-address-admitted.md). |
| 78053579 | No registration within 5 s of a take-over | The check, as follows. |

The voter that took over had been fenced just before the others were lost, and one of those had inherited its floating address. A broker waits for such an heir to give the address up or to be fenced, since the heir
may be adding it at that moment. The fence took 6.3 s, because new voters were seated meanwhile and had to see the silence for themselves, and the broker registered 6 ms later.
No promise gives 5 s for that. The check now allows up to 10 s for the fence, only where the metadata shows that a voter which the run cut off had that address, and counts the 5 s from there.

Later sweeps found these, which are not mended, and have no tests of their own. We only read their traces.

| Seed | Commit | What failed |
|---|---|---|
| 97002915 | `7c0a39f4` | A demoted leader whose metadata was late got its partition back when the winner of an election found damage, and kept it for 15 s. |
| 97015435 | `7c0a39f4` | An alarm for unreadable records was still open 2 s after the disk had recovered, since its segments were read again a few at a time. |
| 98021578 | `0b536c85` | After a take-over, the survivor did not register within 5 s. It waited for another broker to give up its floating address. |
