# franz-go-deletes-two-topics

**Status:** open, no time. **Kind:** A.

**What is left:** If the answer to a deletion is lost, franz-go repeats it, and can delete the next topic of that name.

**Met:** in one fault.

**Test:** `franz-go-deletes-two-topics`.

**Found by:** an independent check of 0.3.0.

- `franz-go-deletes-two-topics`: P7, P16. The answer to one DeleteTopics of franz-go is lost. The application makes the topic again, and writes to it. On 0.3.0 it says: "the new topic and its 100 acknowledged records are gone; the one call gave no error"

**Cause, and a fix to try:** `api/src/fence.rs` sees a new request. Note that the answer never arrived, and refuse the repeat or hold the name.

No fix has been tried.
