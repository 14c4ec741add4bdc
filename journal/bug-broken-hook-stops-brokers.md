# broken-hook-stops-brokers

**Status:** open, no time. **Kind:** E.

**What is left:** A floating address's hook that is broken everywhere keeps out every broker that restarts or is fenced. Mend the hook, or start without `--floating-ip`. `open_bugs::broken_hook_stops_brokers` is expected to fail.

A broker is admitted only once it holds its address, so that clients are never sent to an heir ([floating-addresses](floating-addresses.md)). No fix was tried in this round.
