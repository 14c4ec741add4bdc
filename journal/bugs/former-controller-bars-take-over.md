# former-controller-bars-take-over

**Status:** fixed. **Kind:** E.

**Found by:** the simulator's seeds.

It was seen once, in seed 1449 of a working tree just after `d3424a6`. Broker 1 had succeeded broker 0, which was being drained, as the controller. Its two fellow voters then lost power, and it was restarted with the right term.
It said that broker 0 "was the controller a moment ago", 22 s after it had itself taken that office. We did not trace where that word came from. It resembles [take-over-declined](take-over-declined.md).

The test shows one way to that refusal, which may not be the seed's. A broker stalls with the former controller's pulses unread. It resumes as the survivor restarts, takes them for fresh, and passes one on.
The new run believes it, although its own disk holds a later term, and the former controller is off and cannot deny it. When the restart came five seconds later, the take-over succeeded.

**The fix.** A broker whose log holds an entry of a later term does not believe a pulse. Such an entry proves that a majority has elected somebody since. A later term alone would not, since a candidate may have begun it in vain.
That covers the seed too, by whatever way the word came, if the survivor's log was as it had left it: it had led a later term itself. `own_word::a_take_over_is_not_called_off_by_the_heartbeat_of_an_earlier_term` failed before, and is now an ordinary test. It costs nothing.
