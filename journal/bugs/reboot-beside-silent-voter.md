# reboot-beside-silent-voter

**Status:** no fix possible. **Kind:** E.

**Feature:** failover. **Title:** A voter's power cut beside a silent voter leaves no controller.

**What is left:** If no voter can be spared, those that are away are silent, and another loses power or its machine crashes, there is no controller until the silent return, or an operator runs `shoal gone`. Nothing is lost. Once a silent voter is known to be dead, set `silent.voter.wait.ms=0`. `going_on::a_voter_survives_a_power_cut_while_another_is_silent` is expected to fail.

**Met:** in rare faults.

**Test:** `power-cut-beside-silent-voter`, `a_voter_survives_a_power_cut_while_another_is_silent`.

**Found by:** the developers, as what remains of [crash-beside-silent-voter](crash-beside-silent-voter.md) and three like it.

This is what remains of [crash-beside-silent-voter](crash-beside-silent-voter.md), [anchors-window](anchors-window.md), [two-clean-stops](two-clean-stops.md) and [stop-during-change-of-voters](stop-during-change-of-voters.md): their stories, with a
voter that has lost its memo too. That takes a reboot, a container with a new `/dev/shm`, or an exit with an error. It includes a blackout while one machine of three is dead. A single clean stop for a reboot is still covered by anchors.

Such a voter cannot tell its disk from one that was put back, and [heirs](../heirs.md) shows that it can then count only if the silent voter may never stand in. The fourth promise demands that it may, and the requirements let the cluster wait here.
An operator who knows that the silent voter is dead can choose otherwise, and `shoal status` says how.

For a while the default made that choice after 12 s, so that this held. [Undoing it](long-silent-voter-cannot-stand-in.md) has brought the wait back.
