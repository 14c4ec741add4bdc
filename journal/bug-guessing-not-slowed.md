# guessing-not-slowed

**Status:** open, no time. **Kind:** D.

**What is left:** SCRAM guesses are not slowed, users' names can be told by their salts, and an eavesdropper can test guesses of the cluster's secret. Use long random passwords, and TLS. `login::scram_guesses_are_checked_slowly` is expected to fail.

[security](security.md) tells what the login does. No fix was written, since each that we thought of opens another hole.

- Judging one address's proofs for one user in turn, as PLAIN does, lets a stranger behind the same proxy keep that user out. So would a fleet that has missed a change of password. PLAIN escapes the second by
  remembering wrong passwords, but a wrong proof is different every time. Delaying each verdict without a queue slows only a guesser with one connection.
- A decoy's salt differs from broker to broker, where a real one does not. Deriving it from the cluster's secret would let any stranger test guesses of that. It needs a random number of its own in the metadata.
