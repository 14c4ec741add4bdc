# unlisted-client-waits

**Status:** partly fixed. **Kind:** E.

**Feature:** failover. **Title:** A client that has only just connected is not freed by floating addresses.

**What is left:** With floating addresses, a client that connects to a broker which is stalled for over 40 ms, and which then loses power, gets no tickle ACK and waits for its own time-out. So can one at the very end of its TLS handshake. Nothing is lost. The case `unlisted-client-waits` shows it, and is expected to fail.

**Met:** in rare faults.

**Test:** `unlisted-client-waits`.

**Found by:** a run of the tests.

A quiet Java producer in `stock_clients` once waited 38 s, while brokers' turns took up to 400 ms. We take it that it had just connected. The kernel acknowledges a newcomer's first request at once, but the
keepers of the broker's list hear of that client only after a turn of the data thread and one of the control thread, and up to 10 ms later. If the power fails in between, the client has nothing to send again, and nobody
knows whom to tickle. A quiet producer connects just when it has something to send, so this could fail two tests by chance.

**The fix** turns the kernel's quick acknowledgements off on the floating address's port (`server/src/net/listener.rs`). A newcomer's bytes are now acknowledged together with their answer, or else after 40 ms, as
those of an older connection already were. If the machine dies before that, the client sends them again, and the heir resets it. We measured 47 ms to the acknowledgement with the option, and under 1 ms without.

`a_newcomers_bytes_are_not_acknowledged_at_once_at_a_floating_address` shows that connections inherit the option, and failed without it. No test cuts the power within those 40 ms, so that the wait is gone there is shown only by reasoning.

**The cost:** a client that has Nagle's algorithm on, and writes its first request in two parts, waits 40 ms once.

**It has since failed a test.** At a load of 200 on 32 cores, a quiet franz-go producer in `floating_addresses_free_every_client_on_one_segment` dialled a broker within some tens of milliseconds of that broker's loss of power.
Its dial, which includes the TLS handshake, ran into its time-out of 10 s. We take it that the kernel had acknowledged its hello before the broker answered. A hello of two segments may be acknowledged at once, whatever the option says.
We have no packets of that run.

The rest is out of a broker's reach, since a process that does not run cannot keep its kernel from acknowledging.
