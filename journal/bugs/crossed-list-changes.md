# crossed-list-changes

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

Subtracting `delete` from `cleanup.policy` and appending `compact` were both acknowledged, and `delete` was back. The broker worked out
the whole list from its own image.

The edit now travels to the controller, as the new `Admin::EditTopicLists`, and is applied to the list as it is then.

The case failed before the fix, and holds with it. The test is `warrants::a_list_is_edited_as_it_is_when_the_request_is_decided`.
