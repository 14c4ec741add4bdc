# given-up-record-returns

**Status:** partly fixed. **Kind:** B.

**What is left:** If `unclean.record.skip.enable` gives up a record while a dead copy is being moved away, and that copy returns and the move is called off, the copies differ: the record is served or not, by who leads. If the move ends, that copy is deleted with the record. Set it only for brokers that are gone for good. `a_record_that_was_given_up_stays_so_when_a_move_is_cancelled` is expected to fail.

An independent check of [the override](bug-lost-record-strands-new-copies.md) found this. It gave up records without waiting for any replica that was down. One that returned still had them, and nothing compares two logs within an epoch.

The override now waits for every replica that is to stay. Test: `no_record_is_given_up_while_a_copy_that_stays_is_down`, which is that check's story. It was not run without the fix.
To close the rest, the metadata would have to record what was given up, so that a returning copy sets it aside. That was not tried.
