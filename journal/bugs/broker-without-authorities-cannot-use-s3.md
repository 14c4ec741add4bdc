# broker-without-authorities-cannot-use-s3

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `broker-without-authorities-cannot-use-s3` a broker without certificate authorities, as in the container image, did not start with an S3 store.

**The cause.** The client wants them even for a server without TLS, and the image had none.

**The fix.** The image and the Debian package bring `ca-certificates`. Neither was built for this. Where plain HTTP is allowed, a machine without them gets a client that trusts no certificate.

**The tests.** The case, which no longer passes on the image's word alone.
