# growth-of-two-topics-is-called-invalid

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes to the commands.

**How it showed.** Java's one `createPartitions` for `a` and `b` was held up for about 6 s, while `b` was made anew. Both topics got their 4 partitions, and the call failed with "a already has 4 partitions". No answer was lost. It breaks P16 and P59. 0.5.0 does the same. If `b` stays as it is, the case holds.

**The cause.** By reading. It is that of [deletion-of-two-topics-takes-a-third](deletion-of-two-topics-takes-a-third.md): `a` is done, `b` gets NOT_CONTROLLER, and Java sends the whole request again. `is_unrepeatable` leaves out `AddPartitions`.

**The fix.** A growth, and the cancellation of a move, count as steps that must not be repeated. The case of this name failed before.
