# reverted-machine-keeps-a-floating-address

**Status:** fixed. **Kind:** E.

**Found by:** seed 1537 of the simulator at `58fcf6870`. By reading, 0.5.0 has it too.

**How it showed.** A broker with a hook had held a dead broker's address, and given it back. Its machine was then put back with its memory, to metadata that named it the holder.
It added the address, learnt that it had forgotten something, and exited. A minute later the address was still on both machines. The owner had drawn its packets back within a second.

**The cause.** A new run removed only the addresses for which the metadata named its broker as a former holder. That record was long gone.

**The fix.** It also removes another broker's address if any image that it sees names an earlier run of its own broker as the holder. A voter starts from its stored metadata, which does so. [A broker without a vote has none](reverted-broker-without-a-vote-keeps-an-address.md).

**What failed.** We first let no run add another's address before it had heard a controller. It heard one 20 ms before it learnt of its loss, and a real snapshot has the address on the machine anyway.

**The test.** `a_holder_that_is_put_back_to_a_snapshot_gives_the_address_up_again` failed in the seed's words without the fix. The seed itself takes another course with it.

**The cost.** A voter's start may run the hook twice more for each address that it once held.
