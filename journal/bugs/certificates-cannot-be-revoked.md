# certificates-cannot-be-revoked

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**How it showed.** The file of `--tls-client-ca` was replaced, and the client's new connections were refused. Its old one stored a write 10 s later.
A connection also outlived its certificate's expiry, and a token's login outlived the key that had signed it by up to a day.

**Cause.** Each was checked once, at the door.

**Fix.** A thread checks the certificates in use again when the authorities change or one expires, and has their connections closed (`server/src/certified_clients.rs`).
A login by token ends when its key leaves the provider's list. One client of a trusted authority is still shut out by its ACLs, or by a change of `--super-users`. Lists of revoked certificates would be a feature, and were not built.

**Tests.** The case, `connection-outlives-its-certificate` and `login-outlives-its-key`. All three failed before.

**Cost.** Each distinct certificate is checked a second time, off the data thread. A client that never loads its renewed certificate now stops when the old one expires, and not at its next connection.
