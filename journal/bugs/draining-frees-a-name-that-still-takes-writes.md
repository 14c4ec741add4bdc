# draining-frees-a-name-that-still-takes-writes

**Status:** open, no time. **Kind:** A.

**What is left:** Draining or replacing cut-off brokers frees a deleted topic's name, under which they still acknowledge writes that vanish.

**Met:** in rare faults.

**Test:** `draining-frees-a-name-that-still-takes-writes`, `replacement-frees-a-name-that-still-takes-writes`.

**Found by:** an independent check of 0.3.0.

- `draining-frees-a-name-that-still-takes-writes`: P122, P2. A topic's three brokers are cut off. It is deleted, they are drained, and it is made again. The control does not drain. On 0.3.0 it says: "a write to t was acknowledged after its creation, and is not there: Healthy. Every partition takes writes, and has all its copies."
- `replacement-frees-a-name-that-still-takes-writes`: P122, P2. The same, but one of the three is taken for dead, and a new machine is started with its id. On 0.3.0 it says: "a write to t was acknowledged after its creation, and is not there: Healthy. Every partition takes writes, and has all its copies."

**Cause, and a fix to try:** `excuse_removed` and `hear` in `controller/src/names.rs`. Keep the hold, or demand the setting.

No fix has been tried.
