# pattern-then-acl

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A pattern matched topics that its member could not describe. The group counted their partitions as given, and the answer hid them, so a
later ACL changed nothing.

A member with a pattern now has its principal and address on record. The pattern matches only what that may describe, a change of any ACL
makes the targets anew, and answers hide nothing. So other members now get the partitions that one may not see.

`groups::consumer::a_pattern_follows_the_rights_of_its_member` shows it, and failed with the old behaviour put back. A member's record has a
new field; folders of a6a1108 were refused already. After a change of ACLs, each group of this protocol runs its assignor once more.
