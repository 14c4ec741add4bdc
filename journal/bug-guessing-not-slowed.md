# guessing-not-slowed

**Status:** open, no time. **Kind:** D.

**What is left:** SCRAM guesses are not slowed, users' names can be told by their salts, and an eavesdropper can test guesses of the cluster's secret. Use long random passwords, and TLS. No test is marked for this.

[security](security.md) tells what the login does. No fix was tried in this round.
