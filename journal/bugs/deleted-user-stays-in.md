# deleted-user-stays-in

**Status:** fixed. **Kind:** D.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

Deleting a user, or changing its password, ended none of its connections. For a super-user, whom no ACL binds, nothing but a restart did.

A connection now ends when a broker hears that the credential by which it logged in has gone (`api/src/security/login.rs`). One that awaits the controller gets that answer first, and nothing more, so a user
can still change its own password; that was run six times on three brokers. The test is `a_connection_ends_with_the_password_by_which_it_logged_in`, which failed without the fix.

This differs from Kafka: an application is cut off the moment that its password is changed, and not at its next connection. The guide says to move it to a second user first.
A client that is known by a certificate has no credential to take away, and is stopped by deleting its ACLs.

An independent check found, by reading, that a connection which awaited the controller then stayed open until it spoke. It is now closed with its answer.
