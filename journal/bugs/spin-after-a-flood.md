# spin-after-a-flood

**Status:** not a bug. **Kind:** C.

**Found by:** the simulator's seeds.

**How it showed.** In seeds 78064033, 78072337 and 78088217 of `eaaf552`, the simulator found that a data thread took 1,000 turns in a row without work, just after a flood on about 3,000 connections.

**The cause** was in the check. The flood's admin requests waited for [an echo](../../crates/api/src/admin/gate.rs), and the scheduler looks at each such request again after 1 to 50 ms, for 8 s at most. In the simulator that look takes
no time, so the check did not count it as work, and a turn may have room for only one look. The traces show that over 70% of the last visits were such looks. While the processor was slow, the
requests that went in between them counted as work, which is why the failure came just afterwards.

**What is checked now.** A turn also counts as work if it looked at a waiting request and put it off for at least a millisecond. A thread that asks for turn after turn and does nothing, or that puts a request off
for less, still fails after 1,000 turns. One that ignored the delay and looked again at once would now pass. With only that changed, the three seeds pass, so their threads came to rest.

**The test.** `floods::the_data_thread_rests_after_thousands_of_admin_requests_have_waited_for_a_read_index` was seen to fail with the old check.

The looks do take some of a real processor, which is charged to their tenant like any other visit. That was not measured.
