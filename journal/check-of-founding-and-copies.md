# An independent check of founding, copied folders, upgrades and listeners

It was made on real processes, at `a4584148`, by a model that had written none of these. Each story ran once, on a busy machine. *Under load* means an idempotent librdkafka producer
and a group's consumer, with every acknowledged record looked for at its offset. No story lost a record beyond those that came after a backup.

## Found

| Finding | Now |
|---|---|
| A new broker never joined if its `--join` reached a member by a second address, or only by its fourth entry. `cfeff3c` took both in. | [Fixed](bugs/newcomer-is-taken-for-a-copy.md). |
| `shoal adopt`, given only brokers without a vote, ended with 0 and said that none waits. The cluster had no controller. | It ends with 0 only once a broker has a controller or an original vote. The case `adopt-asks-no-voter` failed before. |
| A listener could advertise `0.0.0.0`, or port 0. | The broker refuses to start. |
| An upgrade from `cfeff3c` while a broker is dead leaves its partitions without a leader, since that version keeps no memo of its logs. The status names `shoal gone`, which ends the wait. | The runbook and the changelog say so. |
| After backups are adopted, a running idempotent producer ends with a fatal error. Its acknowledged batches are missing, so that is right. But the runbook named only consumers. | It names both. |
| The runbook still told of confirming the date. | Removed. |

## Found nothing

| Story | Outcome |
|---|---|
| Three `shoal init` at once, with lists in different orders, six times. In five, one or all seeds lose power within 0.6 s. | One cluster each time, and all three named it. |
| `init` with part of the list, a seed down, the clients' port, no port, or a comma too many. `adopt` on empty brokers. | Refused, with the cause. |
| Six running brokers are copied a second apart, with a topic made in between. Those copies are adopted twice. | Nothing from before the first copy was missing. One alarm, and other producer ids each time. |
| Six brokers are stopped in turn and moved, under load. Later their backups are adopted, with one folder empty. | Healthy with no alarm; then with one. |
| Only two backups of three exist. | It took `adopt` on those two and `force-leader`. All records were read. |
| Four folders move to new addresses. Three move one at a time, and a blackout follows. | `adopt --moved`; no command. |
| A drill on live copies of two brokers of three, beside the real cluster under load. It deletes a topic. | The real cluster logged no event, and kept the topic. |
| A drained seed is forgotten, starts with the others after a blackout, is forgotten again, and starts again. A broker that was drained while dead returns. | Each got nothing. |
| A broker without `--join` grows to three under load, a newcomer dies meanwhile, and the first disk is then wiped. | Three copies, also of partitions that were added. |
| One disk, and later two of three, are mounted 10 s late, under load, with single copies too. | Those brokers exited, and their next start made the cluster Healthy. |
| `cases/upgrade` from `cfeff3c`: `clean-stop`, `killed`, `killed-twice+logins`, `rolling`, `one-by-one`, `way-back`. | All hold, with 13,418 to 29,173 records. |
| Upgrades with `confirmed.date.ms` set, after folders were moved under the old version, and before a topic is made again under running clients. | They went on. |
| The move to TLS and logins of `docs/guides/listeners.md`, under load. The old port is then blocked, and a blackout leaves one broker away. | No write failed. Seven commands, `gone` among them, worked through the new listener alone. |
| Nine commands at an open listener of a locked cluster, and `gone` there after a blackout. | Each was denied, or shown nothing. |

Not tried: `cases/upgrade next-version`, which needs a binary of a version that does not exist yet, and clones of real devices.
