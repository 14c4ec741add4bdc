# starred-deny-of-a-file-denies-nothing

**Status:** fixed. **Kind:** D.

**The bug,** in 0.5.0. In a file for `shoal apply`, a topic such as `invoices*` is a literal name, so its deny denies nothing.

**Found by:** an independent check of 0.5.0.

**How it showed.** The working deny was replaced, the user read the topic, and `acl list` looked as before. It breaks Q49.

**The cause.** `acl deny` takes the star for a prefix, and `acl list` shows a prefix so. A file took it as part of the name.

**The fix.** A file's name that ends in a star needs `prefixed`, either way, and `export` writes it. Brokers refuse a deny that no topic can match, except from a mirror, which copies what its source has. `acl list` marks such a name as literal.

**The test.** The case of this name, which fails on 0.5.0.

**The cost.** Kafka takes such a deny, and Shoal does not.

Taking the star for a prefix was turned down: an export of 0.5.0 with a literal allow would then grant more than it did.
