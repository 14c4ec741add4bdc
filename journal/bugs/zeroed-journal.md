# zeroed-journal

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fix of [missing-journal](missing-journal.md).

An independent check of [missing-journal](missing-journal.md) found this. The write-ahead log is prepared with zeros, so zeros in place of its last frames, as a discard or a file system's repair
leaves them, look like its end. After a crash, a single copy lost those records with no alarm. If only a header was zeroed, and the frames behind it could not be read, the start overwrote them.

**First attempt.** The number of the last synced frame is written to `frames-synced` about once a second, and not synced. That left the last second or two before a crash, and half a minute
before a power cut. It is still all that protects a log with other copies, for which such a loss is one old disk, and elections allow for that.

**The fix.** A frame with records of a single copy now gets a *receipt*: once the frame is synced, its number is synced to `frames-acknowledged`, and only then is it acknowledged
(`storage/src/journal/receipt.rs`). A start that does not reach the last receipt knows of a loss. It keeps what it cannot replay, counts as another disk, and the partition waits for an operator.
The zeroed records themselves are gone, since no other disk had them. A leader also asks for a receipt when a move leaves it as the only copy.

**Tests.** In `storage/tests/store/starts.rs`: `zeros_in_place_of_the_last_frames_are_a_loss_even_after_a_crash`, `unreadable_frames_behind_a_zeroed_header_are_not_overwritten` and
`a_power_cut_around_a_receipt_…`. All three fail with the planted bug `receipts-are-not-read`. About a tenth of the simulator's seeds now end with harm to a single copy's write-ahead log
(`sim/src/chaos/bad_start.rs`), and seed 10 caught `single-copy-gets-no-receipt`.

**Cost.** Each write to a single copy waits for one sync more, and so do other partitions' writes in the same frame. With [the second round](lone-replica-hides-the-tail.md) that makes three.
The figures are from before that round. In two short runs each of a lone broker
at 500 writes a second, the median went from about 4 ms to 5 and 9 ms. That is only a rough figure: the machine was busy, and the new binary was not a release build.
A broker with no single copy pays nothing. An older folder is read as before, and has no receipts until its first such write.

**Limit.** If the receipts are zeroed or put back together with the frames, the folder is exactly what it was some time before. That is an old disk, which nothing on a single copy can show.
