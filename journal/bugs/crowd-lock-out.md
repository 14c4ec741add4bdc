# crowd-lock-out

**Status:** fixed. **Kind:** D.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A stranger at one address opened connections quickly, and every honest client that took 300 ms to begin its handshake was hung up on. When the places were taken, the oldest went, whoever it was.

One type now decides who goes (`base/src/strangers.rs`): the oldest of the address that has most, where an IPv6 /64 is one address. The TLS lobby, unfinished logins, a full broker, the peer port and the HTTP port all use it.
The tests are `a_crowd_in_one_network_goes_before_an_older_stranger_of_another` and `login::a_crowd_of_strangers_pushes_out_only_its_own`, which failed under the old rule. The case failed, and holds.
For a flood from thousands of addresses, see [nobody-locks-out](nobody-locks-out.md).
