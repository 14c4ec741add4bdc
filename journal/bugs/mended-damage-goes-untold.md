# mended-damage-goes-untold

**Status:** fixed. **Kind:** E.

**Found by:** `damage::a_shared_file_of_a_stopped_broker_is_truncated`, once logs carried their history.

A follower now reads its last batch when it opens a session. So it found the damage at its start, while out of sync, and had mended it
130 ms later. Only a trusted copy reported damage, so no event told of the disk, and `shoal status` named none.

The same had always held for any copy that found damage while it was out of sync. A broker now tells the controller when damage ends that it
never reported. That is said once: if no controller hears it, the broker's own log is the only trace.
