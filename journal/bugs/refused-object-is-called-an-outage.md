# refused-object-is-called-an-outage

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.4.0, with real brokers and a mock store.

**How it showed.** The store answered 403 for one object, as S3 does for an archived one. The status said that the store was away, and named no offsets.

**The cause.** Only a 404 was taken for the store's word about an object.

**The fix.** A 403, or Azure's 409, counts as a bad object if the marker can be read. `archived-blob-is-called-an-outage` is the second case.
