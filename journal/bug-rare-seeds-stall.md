# rare-seeds-stall

**Status:** fixed. **Kind:** E.

Four seeds of 100,000 failed at `806633e`, and again at `eaaf552`. Each had a cause of its own, and has a script that was seen to fail without its fix, unless the check was at fault.

| Seed | What failed | The cause |
|---|---|---|
| 78067319 | No working leader for 15 s | [A link that hung one way passed its trial](bug-half-hung-link-passes-its-trial.md). |
| 78094306 | No leader for 15 s | [A new controller waited all over for a report](bug-election-waits-twice.md). |
| 78039099 | An address led to the wrong broker | [A broker was admitted after its address was retired](bug-retired-address-admitted.md). |
| 78053579 | No registration within 5 s of a take-over | The check, as follows. |

The voter that took over had been fenced just before the others were lost, and one of those had inherited its floating address. A broker waits for such an heir to give the address up or to be fenced, since the heir
may be adding it at that moment. The fence took 6.3 s, because new voters were seated meanwhile and had to see the silence for themselves, and the broker registered 6 ms later.
No promise gives 5 s for that. The check now allows up to 10 s for the fence, only where the metadata shows that a voter which the run cut off had that address, and counts the 5 s from there.
