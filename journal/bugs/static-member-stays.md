# static-member-stays

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

Every LeaveGroup went to the classic protocol, so an operator could not remove a member of the consumer protocol. A group of that protocol
now expels the named members, a static one by its instance id alone, and assigns anew.

`groups::consumer::an_operator_removes_a_static_member_by_its_lasting_name` shows it, and failed without the fix.
