# A cluster grows only from a join list that names another broker

A broker whose `--join` named only itself could take others in. Its disk from before that, with its present flags, [was a true cluster of one](bugs/lone-voter-forks.md). Four looks had called that a limit, since each took the flags as given. An independent check of 0.4.0 saw that growing can demand other flags.

| Option | |
|---|---|
| Listen for longer | It only moves the limit. |
| Go by the birth of the folder's files | That tells a copy, but not from a true cluster of one that was moved, and not a snapshot of a device. |
| A new format | The snapshot holds whatever was written. |
| Such a broker may grow, but needs an operator after a reboot while it knows of nobody | A single join address would keep working. But every cluster of one that names itself, as `shoal up --brokers 1` does, would stop at its next blackout, long after the upgrade. Not built. |
| **It takes nobody in, and does not start if its metadata names another** | Chosen. It fails at once, and says what to add. |

The second half makes clusters that have grown already change their flags, and keeps anybody from changing them back.

- The list is checked only at the start. A name that comes to stand for the broker itself must not end it, and a wiped seed still rejoins by a list of one.
- A name without an address counts as another broker. The roll call waits for it.
- `--take-over` is exempt, so that one surviving folder can be started with any list.

**The cost** was larger than we had guessed. Eleven tests of the quorum and four cases used a single join address for a cluster of several, and each now lengthens the first broker's list.

The planted bugs are `lone-seed-takes-others-in` and `short-join-list-starts`.
