# Serving only from cluster version 11

## The problem

Release 0.4.0 served at versions 9, 10 and 11. An independent check of it counted 81 lines in 48 files of 12 crates that named 10 or 11. Each was a second behaviour,
which by design lacked a fix. Eight of the 122 open bugs named an old version, and one lost data: a controller of 0.3.0 [let records expire](bugs/old-broker-expires-while-the-alarm-says-that-nothing-does.md)
under an alarm that said that nothing does. No change to the new binary can mend an old controller. Version 12 would have made it four behaviours.

## Options

| Option | For | Against |
|---|---|---|
| Keep them all | A rolling upgrade from any release | The bugs stay, and each redesign must serve at four versions. |
| Refuse folders below 11, as the check proposed | The least code | Whoever has such a folder, or a backup of one, must find a binary of 0.4.0. What users have stored must open in every later release. |
| Register as usual below 11, and only keep clients out | No new state machine | Registration fences, elects and edits partitions. So the controller's six gates stay, and an old binary would come back to changed ISRs. |
| **No controller below 11, and a raise after a full stop** | All gates go. Until the raise the metadata changes only by who has reported. | 190 lines are new, and `shoal gone` needs a path of its own. |

## The design

Below the oldest version of its binary, the Raft leader runs a `SelfRaise` in place of a `Controller`. A broker that has opened its logs asks to register, as ever.
The leader records only its versions, so every broker can say whom the cluster waits for. When nobody is left but those that are gone, it commits the raise.
A controller then takes office in the same term, and sees an ordinary blackout at version 11, with all of that version's safeguards.

- **It waits for the new binary, and not for support of 11.** A broker of 0.4.0 supports 11 too, but it would serve at 10 meanwhile.
- **`auto.gone.after.ms` does not count.** A raise cannot be undone, and an operator is there anyway.
- **A new broker knows an old one by its envelope.** One that waits for the raise sends version 0, which every release accepts. Version 11 there would have made each broker of 0.3.0 exit as outdated.
  A blank broker of 0.4.0 sends 9 in any cluster, so only messages from a broker that has metadata count.
- **Any running old broker makes a new one exit,** and not only an old controller. Old leaders serve without a controller, and the rule is simpler.
- **It writes nothing for 2 s,** in which a running cluster answers. The first build held back only the logs, and the case found the metadata log changed. If that is cut off for longer, the broker opens its logs as any restart does, in the old format, and exits later.
  That wait at first held every broker without a vote, at every start, since its metadata begins blank. It registered 2 s late and was fenced meanwhile, which `uploads-outlast-a-forgotten-move` showed. A folder that is marked with version 11 or later now ends the wait.
- **The rule is relative to the binary's oldest version.** So the simulator runs the same code with a cluster at 11 and an imagined binary that begins at 12, and the next release can drop 11 by changing a constant.
- **One thing refuses a raise:** a user's topic named `__transaction_state` at version 9. A start finds it in the whole metadata log, before it marks a folder.

## What stays of the old versions

- The decoders of formats 6 to 11, and the marks of folders.
- Two gates in `Image::leap_past_lost_decisions`, because old entries must replay as they did then.
- The gates on a snapshot's term ends, a checkpoint's fingerprints and the seal of a clean stop. A broker writes those while it waits, and must be able to go back.

## Limits

- A binary from before 0.2.0 speaks another peer protocol, so a new broker does not notice that it runs.
- A broker whose metadata ends between the creation of that topic and its deletion [starts only while a raised broker answers](bugs/old-metadata-bars-a-start.md).
