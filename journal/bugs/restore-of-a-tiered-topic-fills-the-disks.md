# restore-of-a-tiered-topic-fills-the-disks

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** It took no fault. A topic had 240 MB in the store and `local.retention.ms=2h`. Its restore filled a disk of 200 MB and failed, and other topics took no writes.

**The cause.** Records age from their arrival, and a restore brings weeks of them within hours. So does a mirror's first copy.

**The fix.** Until its first cut, a tiered copy with a `local.retention.ms` keeps 32 MiB of each partition on the disks (`Image::local_bytes_while_filling`).
A leader also refuses further copies of such a partition while it has twice that, and its disk has less room than moves leave. The writer retries.

**What was tried before.** A local retention of a second (0d28bb763, f45b46143) mended the case only once the uploads went by it too. It was dropped for a limit in bytes, since it makes an object for every partition twice a second, and it slowed no restore that outran the uploads.

**The tests.** The case, and `a_tiered_copy_keeps_little_on_its_disks_until_its_first_cut`. No test has a store that is slower than the restore.

**The cost.** Those objects have 8 MiB, not 32. The newest records of a restored topic may be read from the store. The disks still need about 64 MiB for each replica, and a mirror's stage is never uploaded.
