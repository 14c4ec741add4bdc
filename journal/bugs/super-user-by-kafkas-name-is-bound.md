# super-user-by-kafkas-name-is-bound

**Status:** fixed. **Kind:** D.

**Found by:** reading, after [the same mistake in ACLs](denial-by-kafkas-name-for-a-certificate-does-not-bind.md).

**How it showed.** A certificate's subject was given to `--super-users` with an attribute by its number, and its client could not write. A quota under such a name did not hold.

**Cause.** Only ACLs knew both spellings.

**Fix.** All three use `metadata/src/access/spellings.rs`.

**Tests.** The case, and `a_quota_holds_under_kafkas_name_for_a_certificate`.

**Cost.** A quota or a super user that was given so, and had no effect, now has.
