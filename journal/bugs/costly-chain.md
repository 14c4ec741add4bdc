# costly-chain

**Status:** fixed. **Kind:** D.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

With `--tls-client-ca`, a home-made chain of 120 certificates cost the handshake thread over a second, and a stranger kept honest clients out. A path was searched for in any chain, for up to 200,000 steps.

The case already held once addresses took turns in the lobby, but each turn could still take that second. A chain of more than five certificates is now refused unread (`tls/src/short_chains.rs`), from brokers too.
The test is `a_long_chain_is_refused_before_it_is_searched`, which failed without that. A client with a longer chain can no longer connect.
