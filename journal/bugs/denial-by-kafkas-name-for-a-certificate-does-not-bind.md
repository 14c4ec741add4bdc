# denial-by-kafkas-name-for-a-certificate-does-not-bind

**Status:** open, tried. **Kind:** D.

**What is left:** A DENY does not bind a certificate whose e-mail address is named as Java names it.

**Met:** in rare faults.

**Test:** `denial-by-kafkas-name-for-a-certificate-does-not-bind`.

**Found by:** an independent check of 0.3.0.

- `denial-by-kafkas-name-for-a-certificate-does-not-bind`: Everybody may write to t, but for one certificate whose subject has an e-mail address. The denial names it as RFC 2253 and Kafka do. On 0.3.0 it says: "the denied client's write was stored"

**Cause, and a fix to try:** `subject` in `tls/src/lib.rs` uses the library's short names. Keep only RFC 2253's nine.

**What failed.** Subjects were named as Kafka names them. An independent check then showed that a DENY which 0.3.0 had stored under the old name no longer bound, so that was undone. Either both spellings must match, or an ACL that can never match must be refused.
