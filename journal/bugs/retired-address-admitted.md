# retired-address-admitted

**Status:** fixed. **Kind:** E.

**Found by:** the simulator's fresh seeds.

**How it showed.** In seed 78039099 of `eaaf552`, a fenced broker was admitted and given three leaders, while its floating address led to another machine.

**The cause.** Its metadata was late, so it still asked to return from being full or demoted, which needs no claim on the address. The controller ignores that from a fenced broker with a floating address. But an operator had
retired the address, so the broker looked like one that never had any. It would have exited as soon as it heard of the retirement.

**The fix.** The request is also ignored while that run is on record as a former holder of an address (`controller/src/floating.rs`). It stays so until it reports that it has removed the address, and by then it has
heard of the fence and no longer makes the request.

**The test.** `floating::a_late_request_to_return_does_not_admit_a_broker_whose_address_is_retired` was seen to fail without the fix.

**The cost.** None. A request that was overtaken by the same broker's later report, and then by the retirement, would still admit it until it hears of that. To rule that out would take a new kind of request.
