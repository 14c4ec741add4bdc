# seed-loses-an-uploaded-record-after-old-metadata

**Status:** open, not reproduced. **Kind:** A.

**Feature:** tiering. **Title:** A seed found an uploaded record that was no longer served.

**What is left:** In one simulated recovery from old metadata, a record that had been uploaded was no longer served.

**Met:** in rare faults.

**Found by:** the simulator's seed 107, at the commit "Answer a passed-on write within 5 s".

The check is in `survivors.rs`, and the disaster was `OldMetadata`. Its trace shows no gateway, so the bug may be older than that commit. It is untraced, and later commits draw other histories from that seed.
