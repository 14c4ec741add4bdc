# group-configs-stop-changes-of-passwords

**Status:** open, no time. **Kind:** D.

**Feature:** security. **Title:** Group configs can fill the metadata.

**What is left:** A user with AlterConfigs on groups can fill the metadata, after which not even a password can be changed.

**Met:** under attack.

**Test:** `group-configs-stop-changes-of-passwords`.

**Found by:** an independent check of 0.5.0.

**How it showed.** It took 28,000 groups that do not exist. It breaks P89, N110.

**The cause,** by reading. `SizeLimit::admit` has one pool for all.

**A fix to try.** Give group configs their own limit, and always admit a replaced password and a denying ACL.
