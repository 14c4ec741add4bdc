# revoked-admin

**Status:** fixed. **Kind:** D.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A user who had lost Alter asked a cut-off broker for all rights, and the controller granted them when the link healed. Only the broker checked rights.

The broker now checks them by an image that an echo has confirmed ([healthy-from-the-past](healthy-from-the-past.md)). The request also carries its principal and host,
and the controller checks again when it decides (`metadata/src/warrant.rs`). Who is a super-user is still the asked broker's word.

The case failed before the fix, and holds with it. The test is `warrants::rights_are_checked_when_the_request_is_decided`.
