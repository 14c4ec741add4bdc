# one-cut-link-holds-readers-past-the-time-out

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `one-cut-link-holds-readers-past-the-time-out` a coordinator and a leader cannot reach each other, and both reach all others. A transaction that had timed out held readers up without end. Nor could any begin there.

**The cause.** Markers and permits took only the direct way. The two shared no partition, so nothing else noticed the cut.

**The fix.** A marker or a question that is sent again also goes to a third broker, each time another. Each such message says whom it is for, so that broker passes it on, and the answer too, and keeps nothing.

**The tests.** The case, and `one-cut-link-stops-transactions`.

**The cost.** A repeat takes three messages. No byte is new, and a broker of an earlier release passes nothing on. The status does not name such a cut.
