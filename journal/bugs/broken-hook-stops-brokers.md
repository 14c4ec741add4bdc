# broken-hook-stops-brokers

**Status:** open, no time. **Kind:** E.

**Feature:** failover. **Title:** A broken hook for floating addresses keeps brokers out.

**What is left:** A floating address's hook that is broken everywhere keeps out every broker that restarts or is fenced. Mend the hook, or start without `--floating-ip`. `open_bugs::broken_hook_stops_brokers` is expected to fail.

**Met:** in rare faults.

**Test:** `broken_hook_stops_brokers`.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

A broker is admitted only once it holds its address, so that clients are never sent to an heir ([floating-addresses](../floating-addresses.md)).

One rough fix was tried, and undone: a broker took a failed `add` of its own address for a success. `broken_hook_stops_brokers` then passed with each of 20 sets of dice, but two scripts on floating addresses failed.
In `a_broker_puts_a_lost_address_back_…` the broker was advertised while its route led to another machine. In both scripts its machine had lost the address, so they do not judge the next idea.

We weighed admitting a broker whose machine still has the address. That is unsafe, since an heir's hook may have drawn the route away before it failed, and nobody can ask where the route goes. The broker would then lead partitions that no client reaches,
which is worse than its absence. A sound fix is to admit it under a fixed address of its own, which the brokers do not have beside a floating one.
The broker cannot tell that history from the one in which the hook failed before it did anything, and nor can its peers, which reach it by another address.
A peer could call it at the floating address, and ask which run answers. That needs new messages and peers that share the clients' routes, and was not built.

A smaller step looks sound, and was not built: while no live broker has a working hook, admit it as demoted. It would then lead only where nobody else can, which is no worse than no leader, and would still be a second copy.
But every client would be told an address that may lead nowhere, and waits there in place of being reset. It needs a new field in the claim, and a demotion that no witness turns into a fence.

So the simulator still excuses a broker that is kept from its address as a successor (`check-off-while-hook-unwell`), and nobody else.
