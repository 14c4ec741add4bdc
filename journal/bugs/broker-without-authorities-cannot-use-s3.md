# broker-without-authorities-cannot-use-s3

**Status:** open, no time. **Kind:** E.

**What is left:** A broker on a machine without certificate authorities, as in the container image, cannot use S3.

**Met:** in one fault.

**Test:** `broker-without-authorities-cannot-use-s3`.

**Found by:** an independent check of 0.3.0.

- `broker-without-authorities-cannot-use-s3`: The machine has no file of certificate authorities, as in the container image. It holds too if the image gets one. On 0.3.0 it says: "the broker does not start: error: --object-store: Generic HTTP client error: builder error: builder error: unexpected error: No CA certificates were loaded from the system"

- **Cause.** `Bucket::open_with` builds a client with the system's verifier, which fails without roots.
- **Fix.** Install `ca-certificates` in the image, and name it in `deploy/debian/control`.
- **Elsewhere.** Backups and restores open their store in the same way. The keys of an OAuth issuer need the system's authorities too.

No fix has been tried.
