# losses-read-calls-sound-records-damaged

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.5.0.

**How it showed.** `shoal losses read` printed 0 of an undamaged file's 60,000 records, and ended with 1.

**The cause.** A segment's preamble, which has the key of its seals, is part of its first piece. That had gone to a bundle.

**The fix.** A later piece that makes the file writes the preamble too.

**The tests.** `a_file_whose_first_piece_lies_in_a_bundle_can_be_read_by_itself`, and the case `losses-read-calls-sound-records-damaged`.

**The cost.** One `fstat` for each piece. A file that 0.5.0 made in this way needs `--unverified` until it has been unbundled.
