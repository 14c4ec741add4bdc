# hook-sees-secrets

**Status:** fixed. **Kind:** D.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A floating address's hook inherited `SHOAL_PASSWORD`. It now gets no variable that begins with `SHOAL_`, and cannot read the broker's own environment (`server/src/floating/hook.rs`).

The hook of the fault tests (`faults/rig/floating-ip-hook`) fails if it sees such a variable, and with it every test that uses a hook. This was confirmed by reading.
A hook that wants to run `shoal` must bring its own settings.
