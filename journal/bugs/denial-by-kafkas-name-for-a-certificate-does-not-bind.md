# denial-by-kafkas-name-for-a-certificate-does-not-bind

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.3.0.

**How it showed.** A DENY named a certificate's e-mail address as Java does, by number and bytes. It was taken, and the client still wrote.

**The cause.** Shoal writes such an attribute by name, and principals were compared as text.

**The fix.** An ACL binds in either spelling (`metadata/src/access/spellings.rs`), and is listed as it was given. An earlier try renamed the subjects. That lifted each DENY which 0.3.0 had stored, and was undone.

**The tests.** The case `denial-by-kafkas-name-for-a-certificate-does-not-bind`, which failed before.

**The cost.** An ALLOW in Kafka's spelling now binds too. Quotas and super users go by Shoal's spelling alone.
