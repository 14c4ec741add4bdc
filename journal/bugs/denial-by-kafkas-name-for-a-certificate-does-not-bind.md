# denial-by-kafkas-name-for-a-certificate-does-not-bind

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.3.0.

**How it showed.** A DENY named a subject with an e-mail address as Kafka does, and that client still wrote.

**The cause.** The library has short names for many attributes, and RFC 2253 for nine.

**The fix.** Every other attribute is written as its number and its bytes.

**The tests.** The case `denial-by-kafkas-name-for-a-certificate-does-not-bind`, which failed before.

**The cost.** ACLs and super users that name such a subject in the old way must be written anew, as the changelog says.
