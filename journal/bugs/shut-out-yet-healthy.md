# shut-out-yet-healthy

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A firewall dropped a leader's client port, and `shoal status` said Healthy. It judged by metadata alone.

Before it says Healthy, the command now connects to the advertised address of each broker with copies (`shoal/src/commands/status/knock.rs`).
If some accept and some do not, it says Degraded and names them. It does not say Failing, since the clients may be better off than the command.
If none accepts, not even the broker that has just answered, the command runs outside the clients' network. Then it only adds a finding.

The case failed before the fix, and holds with it. It costs one bare connection for each broker, and 2.5 s if one is silent.

The command sees only what is shut to its own machine, so it should run among the clients. The dashboard and the metrics do not knock, and the
cluster does not move leaders off such a broker.
