# gateway-page-passes-for-an-empty-store

**Status:** open, no time. **Kind:** B.

**What is left:** If a gateway answers with a page and the code 200, the status calls old records lost, and offers to delete them.

**Met:** in rare faults.

**Test:** `gateway-page-passes-for-an-empty-store`.

**Found by:** an independent check of 0.3.0.

- `gateway-page-passes-for-an-empty-store`: A gateway before the store answers every request with a page of HTML and the status 200. In the control it is 503. On 0.3.0 it says: "nothing is lost, and the status says: Degraded. Every partition takes writes, but the object store has lost old records."

- **Cause.** `object_store` reads that page as an empty listing. `Place::find_marker` takes any body for the marker.
- **Fix.** Before an empty listing is believed, find the marker by a listing too.

No fix has been tried.
