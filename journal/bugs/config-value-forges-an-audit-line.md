# config-value-forges-an-audit-line

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.3.0.

**How it showed.** A value with a line break put a line of the user's making into the controller's log, and escape codes into two commands' output.

**The cause.** Two keys take any text, and events quoted it as it was.

**The fix.** The controller refuses a value with a control character inside. Every event has spaces in the place of such characters, whatever it quotes.

**The tests.** The case `config-value-forges-an-audit-line`, which failed before.

**The cost.** A topic that has such a value takes no other change until that is replaced. The refusal names the key.
