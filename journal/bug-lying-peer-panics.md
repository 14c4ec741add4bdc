# lying-peer-panics

**Status:** open, no time. **Kind:** C.

**What is left:** A peer that holds the cluster's secret and lies can probably still panic a broker. Guard the secret. No test is marked for this.

Peers are trusted to follow the protocol, and the fuzzers reach only some of its states ([fuzzing](fuzzing.md#limits)). No fix was tried in this round.
