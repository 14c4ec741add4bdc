# full-restart-hides-the-tail

**Status:** open, no time. **Kind:** C.

**What is left:** If both replicas restart just as their disks fill, they refuse their latest offset until there is room. A shorter retention makes it. No test is marked for this.

A leader cuts writes that a needed follower has no room for. If both restart before that, nobody can tell whether those writes were acknowledged, so they are neither cut nor served ([room](room.md#the-overhang)). No fix was tried in this round.
