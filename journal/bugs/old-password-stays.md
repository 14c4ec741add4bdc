# old-password-stays

**Status:** fixed. **Kind:** D.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A user made by `shoal user set` had its password changed as the guide shows for Kafka's tool, and the leaked one still logged in by SCRAM-SHA-512. The command had silently stored two credentials, and Kafka's request changes one.

A new user now gets SCRAM-SHA-256 alone, unless `--logs-in-by` asks for more. For a user that exists, the command changes the mechanisms that it has, and asks the controller to delete any other.
The transcript `access.txt` shows it, and [was changed for that](../replaced-tests.md#logins). The case failed, and holds.

A client of a new user must use SCRAM-SHA-256 or PLAIN, or the user must be made with the flag. Users that were made before keep both credentials, since nothing tells which one is in use. `shoal user list` shows them,
and [the guide](../../docs/guides/security.md#a-locked-cluster) says to change both.
