# gateway-page-passes-for-an-empty-store

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

In `gateway-page-passes-for-an-empty-store` a gateway answers every request with a page of HTML and the status 200. The status said that records were lost, and offered DeleteRecords.

**Cause.** The page passed for an empty listing, and for the marker.

**Fix.** A read that finds something missing or corrupt is made again. Before and after that, the store must have the marker, and must deny having a key that never exists. Otherwise it counts as away.

**Cost.** Up to five more requests for each read of a bad object.
