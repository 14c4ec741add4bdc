# tickles-starve

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

Clients that had died with their broker answer no ARP, so their tickles filled the socket's buffer. Each round began at the head of the list, and live clients behind them were never reached.
A send that fails now gets a new socket (`server/src/floating/tickle.rs`), and each round begins elsewhere in the list (`node/src/control/tickles.rs`).
The test is `thousands_of_dead_clients_keep_no_live_one_from_its_tickle`. The fix costs nothing but those sockets.
