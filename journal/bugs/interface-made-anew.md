# interface-made-anew

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A broker's interface was made anew. It lost its floating address and kept its leaders, while the status said Healthy. The broker had kept the interface's index for ever.

It now looks for its address from time to time, and adds it again. While it cannot, it counts as stalled, and loses its leaders. [floating-addresses](../floating-addresses.md) tells the design.
The tests are `an_address_comes_back_on_an_interface_that_is_made_anew` and the one after it in `faults/address_mistakes.rs`, and the planted bug is `lost-address-is-no-stall`. The case failed at `a6a1108`, and holds. Only the regular look is new work.
