# share-fetch-gives-records-after-the-right-is-gone

**Status:** open, no time. **Kind:** D.

**Feature:** security. **Title:** ShareFetch sends records after the right is gone.

**What is left:** A ShareFetch that waits for its coordinator can be answered with records up to 5 s after its user has lost Read.

**Met:** in one fault.

**Test:** `share-fetch-gives-records-after-the-right-is-gone`.

**Found by:** an independent check of 0.5.0.

**How it showed.** A record came half a second after the same broker had refused that user's Fetch. It breaks P86.

**The cause,** by reading. `Dispatcher::finish` does not ask again.

**A fix to try.** Check rights wherever records leave.
