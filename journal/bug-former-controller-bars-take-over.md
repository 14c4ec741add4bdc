# former-controller-bars-take-over

**Status:** open, no time. **Kind:** E.

**What is left:** A survivor that is restarted with `--take-over` may decline, and name a broker that lost the controller's office long before. Nothing is lost, and restarting it once more should help. `own_word::a_take_over_is_not_called_off_by_the_pulse_of_an_earlier_term` is expected to fail.

It was seen once, in seed 1449 of a working tree just after `d3424a6`. Broker 1 had succeeded broker 0, which was being drained, as the controller. Its two fellow voters then lost power, and it was restarted with the right term.
It said that broker 0 "was the controller a moment ago", 22 s after it had itself taken that office. We did not trace where that word came from. It resembles [take-over-declined](bug-take-over-declined.md).

The test shows one way to that refusal, which may not be the seed's. A broker stalls with the former controller's pulses unread. It resumes as the survivor restarts, takes them for fresh, and passes one on.
The new run believes it, although its own disk holds a later term, and the former controller is off and cannot deny it. When the restart came five seconds later, the take-over succeeded.
