# long-silent-voter-cannot-stand-in

**Status:** no fix possible. **Kind:** E.

**What is left:** If a voter that cannot be spared was cut off for over 15 s, and another fails before it is back, there is no controller until that other restarts. Nothing is lost. A long `silent.voter.wait.ms` trades this for `crash-beside-silent-voter`. `going_on::a_voter_that_was_long_cut_off_stands_in_for_one_that_fails_as_it_returns` is expected to fail.

This is new, and is the price of [narrowing that bug](bug-crash-beside-silent-voter.md). An independent check showed it on real processes, in the case `cut-off-voter-returns`: two voters of three answered, neither had restarted, and no controller was elected in 30 s.

One of the two must stay. Call the silent voter C. If B and C may decide something without A, then A cannot believe a restarted B, whose disk may have forgotten it ([the counter-example](needless-stops.md)).

We kept the fix, because the old bug was worse:

- It needed only a machine that is dead, which can last for days, and then any crash or power cut of another. This one needs a voter that is silent but still running, and a second fault that is not over when the cut heals.
- The old one lasted until the dead machine returned, or an operator risked `--take-over`. This one ends when the voter that failed last is started again.
- A voter that has lost power could never stand in, since it has restarted. For it the fix costs nothing.
