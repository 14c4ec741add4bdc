# A new reader and a new user

An independent check, which had written none of the code, read the map and followed the manual before 0.2.0. It used debug builds and three brokers on loopback, on a busy machine.
Each trial ran once. **No broker lost a record or gave a wrong one,** but one command deleted backups that were needed.

## Reading

It traced one write and one rack's loss from ARCHITECTURE.md. Every path there existed.

| It had to guess, or was misled | Now |
|---|---|
| The second round of a write, which Kafka lacks, was half a sentence. | It is a step, and *committed* and *acknowledged* are told apart. |
| How a batch gets from a link to `Follower`, and where the leader's own sync and a waiting write are, after the split | Named in the steps |
| Who the voters are, what an `Image` is, and whether brokers send heartbeats | In the words and the steps |
| A "round" is both a step of a write and a question of the read barrier. A copy "counts". | The comments say which, and what that means. |
| The renaming script had left "the figures in the WAL", "Fencing token::", "gives up its state", and a `broker_state` in the load generator. | Mended |
| The design still said "journal" for the write-ahead log, and lacked tiering and copied logs. Three comments cited journal entries that never existed. | Mended |
| Clients get 2 ms of a turn in the guide, and 1 ms in the code. | 1 ms |

Figures of older builds went to [their own entry](older-figures.md).

## Faults found, and mended

Each has a test that was seen to fail.

| Fault | Cause |
|---|---|
| On the cluster of the first guide, `/metrics/named` and the pages of topics, groups and brokers answered 503, "TLS failed". | The dashboard trusted its own chain only on a machine without any authorities. It now always trusts both. The guide's test had never asked for a page. |
| `shoal backup --topics X --keep 1` deleted every backup of the other topics, so two jobs with one store erased each other. | Pruning counted all backups alike. One that leaves out a topic of the last is now refused. |
| A group's name or a transactional id could clear the operator's terminal, or forge a row. | Tables printed control characters. They now spell them out. |
| With `--bootstrap 'a, b'`, only the first broker was of use, which showed once that was down. So with `--from`. | The space became part of the host's name. |
| `--config` refused `AWS_REGION` and `SHOAL_FROM_PASSWORD`, so the runbook's `shoal adopt --config` would fail on tiered brokers. | It took only a list of Shoal's own variables. |

It also traced [brod's hang](bugs/empty-answer-before-the-end.md#the-hang-traced).

## The guides

| Guide | What was run |
|---|---|
| README, start | Every command but the install and the demo |
| Security | Kafka's tools for users, ACLs and defaults. The secret's three rolls, under writes, of which none failed. |
| Tokens | librdkafka and a mock provider: eight kinds of bad token were refused, a new key was taken, and logins of 6 s were renewed for 42 s. Only RSA was tried. |
| Monitoring | Prometheus with the guide's jobs and the rules. The guide had not said that both jobs need TLS. Twelve pages in Chromium, with markup, binary values and wrong addresses. |
| Listeners | The move to TLS, with a producer that noticed nothing in the first roll. During the last roll `shoal status` is Degraded even at the secure listener, since it checks `--listen`. The guide now says so. |
| Daily work, configs | Every command, with 16 ways to type a place and 17 to type a config, and 23 variants of a settings file |
| Erasure, reading | A replaced value left every file in 29 s, with a deadline of 60 s. kcat read from its own rack. |
| Tiered storage | In a folder: refused configs, an existing topic, a store that is unmounted or not shared, a corrupt object that is put back |
| Transactions | librdkafka under ACLs: time-out, fencing, an operator's abort, the limits on ids and time-outs, a topic that is deleted meanwhile |
| Backup | A folder and S3. Five codecs, and compacted, tiered and transactional topics came back equal. A damaged object, a resumed restore, two backups at once, one topic into a live cluster. |
| Mirror | From Shoal only: two mirrors at once, a broker killed on each side, a topic made anew, and a forgotten producer, which `verify` found |

## Copied folders

Topics had one copy and three, and their records were counted.

| The folders that were copied | Outcome |
|---|---|
| One, after a clean stop of that broker or of all | Healthy by itself |
| One, after a crash | Its single copy waits for `shoal force-leader`, as the runbook says. |
| All, after clean stops or crashes, also in a cluster of one | They wait, and `shoal adopt --moved` ends that with no alarm. Without `--moved` there is one. |
| All, with one broker still down | `shoal adopt` fails and names it, and works once it is up. |
| Every `logs` folder, or one whole folder, from before the last writes | The partitions wait. With the original logs back, every record is served. |

## Forgotten fences

A deletion and a change of a config were given up, and their packets dropped. The topic was made anew, and 25,000 quotas pushed the fences out. Then the requests arrived, and neither took effect.
A deletion over a socket that had stayed open was refused once, and obeyed the second time. The same held with two brokers restarted in between.

## Rough edges

These were passed on, and stood at the time of writing:

- A backup into a folder that is read-only or full, and a restore from a damaged object, show only progress for 45 s before they name the cause.
- A folder of backups is made with the umask's rights, although it holds the users' credentials. So is a broker's data folder.
- The audit log writes ACLs and quotas in Rust's debug notation.
- A settings file whose lines end in a bare carriage return is read as one line.

Owners mended the rest: a prefix of topics that matched nothing, the words with which a tiered topic is refused, and a list of transactions that did not say that it depends on rights.

## What we learnt

The first fault lay one sentence beyond the last command that a test ran. And a hang that 48 replays had not explained showed within eight, once they were timed to meet a leader's return.
