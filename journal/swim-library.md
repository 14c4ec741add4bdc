# The SWIM library

Every broker gossips, and the simulator must run that same code from a seed. So the library has to come
without sockets, clocks or randomness of its own.

| Candidate | From reading it and its history |
|---|---|
| **foca** 2.0 | No I/O; the caller supplies timers, generator and codec. Small and maintained. MPL-2.0, used unmodified. |
| memberlist-proto | No I/O, and has Lifeguard, but a recent rewrite by one author that needs a newer Rust than ours. |
| chitchat | Scuttlebutt, not SWIM; tied to tokio and its own randomness. |

We tried only foca. It fits in one file of ours, and the test `one_seed_gives_one_trace` holds with it.

## What it does here, and what it does not

It has each broker probe one other a second. A failed probe becomes a hint to the voters, and every packet carries
our metadata index, so a laggard learns that it is behind and from whom to fetch.

It does not fence. In simulation (see [failure-detection.md](failure-detection.md)) its LAN defaults took 6.9 s to
declare a rack of three down and over 15 s for a rack of 33. Tuned under 2 s, it condemned nearly every broker
that stalled for 2 s. That is SWIM's single time-out, not a flaw of the library.

## What we had to work around

- **No event for a suspicion.** We take its request for a suspect-to-down timer as one.
- **No Lifeguard.** A stalled prober would blame its target, so when our timers fire late we postpone them all.
- **"Down" is final.** An identity carries a count of comebacks, and the registration's ordinal, because our
  incarnations are random and foca must be able to say which of two is newer.
- **Joining by rumour is slow and needless**, as every broker reads each registration in the metadata log. We hand those
  to foca without a broadcast and turn off its periodic announcing and gossip. A broker that is not a voter then
  wakes about four times a second.
- **A rumour can die before its subject hears it.** With the default few retransmissions at nine brokers, a 200 ms probe
  and 2.5 s of suspicion, 14% of single 2 s stalls ended in "down"; with 20 retransmissions and a gentler start of the
  cluster, none did. The comparison gives tuned SWIM those 20. For us a wrong "down" costs only a comeback.
- It takes its generator from rand 0.10, so this crate uses that release.
