# unset-unknown-name

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the operator's tools, at `d6bdc8e`.

**How it showed.** `shoal settings unset` and `shoal topic unset` said that a name which does not exist "has its default again". So a mistyped name left an `unclean.*` override or a short retention on.

**The cause.** A broker agrees to delete any name, and must, since Kafka's tools delete names that Shoal lacks.

**The fix.** Both commands first read the settings, and change nothing if a name is not among them. `settings::a_name_that_does_not_exist_cannot_be_unset` was seen to fail without that, and so was the case.

**The cost.** One more request for each such command.
