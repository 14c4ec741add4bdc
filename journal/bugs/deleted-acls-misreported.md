# deleted-acls-misreported

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

DeleteAcls listed the ACLs that the asked broker knew of, while the controller deleted those that it knew of.

The controller's reply now carries the ACLs that it deleted, and the broker lists each under every filter that matches it. A deposed
controller gives no reply: see [deposed-controller-says-yes](deposed-controller-says-yes.md). The reply grows with the ACLs deleted.

The test is `warrants::the_answer_lists_the_acls_that_were_deleted`. It needs the new reply, so it was not run without the fix.
