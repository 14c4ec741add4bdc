# lost-object-is-called-healthy

**Status:** open, no time. **Kind:** A.

**What is left:** Nothing scrubs objects, so a lost one is noticed only by a reader.

**Met:** in one fault.

**Test:** `lost-object-is-called-healthy`.

**Found by:** an independent check of 0.3.0.

- `lost-object-is-called-healthy`: The only copy of some records goes from the store, and nobody reads them for over two periods of the scrub. On 0.3.0 it says: "after 150 s the status is: Healthy. Every partition takes writes, and has all its copies."

**Cause:** An object that is lost or corrupt is noticed only when a reader comes. Until then the cluster is Healthy, and the store's own versions or a backup may expire.

**A fix to try:** Each leader lists its chain and reads its objects within `scrub.period.ms`, and raises the alarm. A second store would also prevent the loss.

No fix has been tried.
