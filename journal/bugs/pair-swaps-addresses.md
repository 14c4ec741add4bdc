# pair-swaps-addresses

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

The two brokers of a cluster restarted at each other's addresses, and exited with "already in use" again and again.

Each took any process that accepted a connection at its old address for its twin. [The knock is gone](twin-unseats-live-broker.md): a twin is believed in only when the controller's witnesses
have had an answer from that very run. The first attempt waited for the witness to find the old run silent, which it never does
while it hears no other voter. A search of 5 s without an answer now suffices.

The case shows it. It failed before the fix, and holds with it. The simulator cannot move a broker to another address.
