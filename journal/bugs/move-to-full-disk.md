# move-to-full-disk

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A rebuild waited for ever on a disk that had filled up, although another broker had room. A move was redirected only away from lost or draining brokers.

[The rule of room](../room.md) calls such a move off, and it begins again elsewhere. That was done before this entry, which only confirms it: the case holds. The controller's test is
`room::a_move_is_called_off_when_its_broker_is_full_or_lost`, which we did not run without the fix.
