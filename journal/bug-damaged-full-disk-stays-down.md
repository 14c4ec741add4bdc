# damaged-full-disk-stays-down

**Status:** open, no time. **Kind:** C.

**What is left:** A broker whose write-ahead log is damaged, and whose disk has no room to keep what lies behind the damage, exits at its start and says why. Nothing is lost. Free some room, and start it again. `open_bugs::damaged_full_disk_stays_down` is expected to fail.

A start [no longer erases](bug-damage-destroys-the-rest.md) what may be the last copy, so it must first copy it. P36 says that a full disk ends no broker, and so the broker should wait for room,
as [a new one does](bug-no-start-without-room.md). This is what the simulator excuses at a start.
