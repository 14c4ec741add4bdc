# drain-of-a-live-broker-never-ends

**Status:** open, no time. **Kind:** C.

**What is left:** `shoal drain` never ends for a live broker that has lost the disk of a single copy.

**Met:** in rare faults.

**Test:** `drain-of-a-live-broker-never-ends`.

**Found by:** an independent check of 0.3.0.

- `drain-of-a-live-broker-never-ends`: P68. A broker that held a single copy has lost its disk. It runs on a new one, and is drained. The command must end. On 0.3.0 it says: "it had not ended after 60 s, and had printed ''"

**Cause, and a fix to try:** `watch` in `shoal/src/commands/drain.rs` looks for stranded copies only on a broker that is down. Drop that condition.

No fix has been tried.
