# routers-address

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

One mistyped `--floating-ip` took the router's address, cut the clients off from every broker, and lived on in an heir. A broker checked only its own addresses.

A broker now probes for an address that it does not own yet, and does not start if another machine answers (`server/src/floating/probe.rs`). `shoal retire-address` takes back one that was given by mistake.
[floating-addresses](../floating-addresses.md) tells the design. The tests are `the_routers_address_is_not_taken_…` in `faults/address_mistakes.rs`, and the planted bug is `new-address-is-not-probed`. The case failed at `a6a1108`, and holds.

**Cost.** A broker's first start with an address takes 450 ms longer.
