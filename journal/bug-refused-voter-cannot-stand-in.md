# refused-voter-cannot-stand-in

**Status:** open, no time. **Kind:** E.

**What is left:** A live voter behind a firewall that refuses connections does not count towards a majority until it is taken back. Drop such packets, and do not reject them. No test is marked for this.

A refused knock is taken for a process that has exited, and the quorum then rests on the other voters ([needless-stops](needless-stops.md)). No fix was tried in this round.
