# certificates-cannot-be-revoked

**Status:** open, not reproduced. **Kind:** D.

**What is left:** Nothing ends a certificate's connections, and a token's login lasts up to a day.

**Met:** under attack.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** Nothing ends a certificate's connections, and no ACL binds a super user. A token's login lasts up to a day.

**A fix to try:** A list of barred principals in the metadata.
