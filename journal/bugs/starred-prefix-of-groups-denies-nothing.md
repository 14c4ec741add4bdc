# starred-prefix-of-groups-denies-nothing

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of the fixes to the commands.

**How it showed.** `apply` showed "may not read group prefix billing-*", and ended with 0. The user then joined `billing-eu` and committed for it. The guide says that a prefix in a file is never a star, and the same line for topics is refused. It breaks N108. Without the star the case holds.

**The cause.** `Binding::try_from` objects to a star only if `prefixed` is absent, and `Acl::void_denial` looks only at topics. So whoever answers the first objection by adding `prefixed = true` gets a prefix that ends in a literal star. By reading, transactional ids are the same.

**The fix.** `apply` refuses to add a prefix that ends in a star, for any kind of resource. The case of this name failed before.
