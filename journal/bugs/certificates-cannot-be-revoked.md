# certificates-cannot-be-revoked

**Status:** open, no time. **Kind:** D.

**What is left:** Nothing ends a certificate's connections, and a token's login lasts up to a day.

**Met:** under attack.

**Test:** `certificates-cannot-be-revoked`.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**Cause:** Nothing ends a certificate's connections, and no ACL binds a super user. A token's login lasts up to a day.

**A fix to try:** A list of barred principals in the metadata.

**How it showed.** The file of `--tls-client-ca` was replaced, and the client's new connections were refused. Its old one stored a write 10 s later. The case does not try tokens.
