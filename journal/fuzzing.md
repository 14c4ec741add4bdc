# Fuzzing

`cargo xtask fuzz [SECONDS] [TARGETS]` runs libFuzzer on the stable compiler, and `cargo xtask fresh` ends with a minute
of it. CI runs only [fixed inputs](steady-tests.md#fixed-inputs). The targets are in `crates/fuzz`.

## Getting past the first check

Random bytes stop at a checksum, a cluster id or a length, and the messages that matter only mean something at one
moment of one cluster's life. So except on the Kafka port, the input is not the bytes but a list of *edits*: which
message of a fixed story, or which frame of a used disk, and what to do to it. Checksums are then made right again,
and the brokers run on, since a bad value often does its harm later and elsewhere. No corpus is checked in, and none
goes stale when a format changes.

| Target | What is edited | What must hold, besides no panic, overflow, spin, or undue time or memory |
|---|---|---|
| `kafka` | A row of requests, seeded with every version of every API | The broker still answers, and no request costs too much for its size |
| `large-requests` | The shapes of up to three requests: the lengths of their names and lists | The same ([request-costs](request-costs.md)) |
| `doorway` | The peer handshake and signed datagrams | Nothing that was changed is accepted |
| `gossip`, `control`, `replication` | What three brokers tell each other, behind the signature | |
| `log-files`, `metadata-files` | A lone broker's files, raw or under their checksums | After raw damage, no record is served wrong |

cargo-fuzz is not needed: without a sanitizer, all that it adds is four compiler flags. libFuzzer's limit on
allocations does need a sanitizer, so the allocator enforces one. The brokers run in a small driver of their own with
no delays, not in the simulator, whose checks a broker that is lied to cannot pass.

## Findings

Each input is kept in `crates/fuzz/findings`, and `cargo test` replays it. All but the first need a file that is wrong
under a right checksum, which takes a bug and not just a bad disk.

| Input | What happened | Fix |
|---|---|---|
| `redial-without-pause` | One lost commit left a broker's metadata behind. It greeted its peer and hung up, and was dialled again at once, without end. | Dials are spaced out. |
| `overlapping-batch` | Replaying a batch that overlaps its log panicked. | Recovery asks `Log::admits`, and refuses to start. A live log asserts the same, so such a frame is never written. |
| `end-before-start` | A stored log that ended at -1 panicked at its next commit. | A checkpoint's logs must be in order and within their bounds. |
| `third-journal-file` | A checkpoint named journal file 103. | Its place in the journal is checked too. |
| `partition-without-replicas` | The controller panicked while evening out leaders. | Such a partition does not decode. |
| `copies-only-on-unknown-brokers` | The same panic, by another road. | The balancer passes it over. |

Ten minutes of each target after those fixes found nothing, on one core each of a busy shared machine:

| `kafka` | `doorway` | `gossip` | `control` | `replication` | `log-files` | `metadata-files` |
|---|---|---|---|---|---|---|
| 122,177 inputs | 13,722,214 | 45,050 | 41,894 | 45,101 | 147,659 | 350,066 |

## Limits

- The three peer targets tell a whole story for each input, at about 70 a second. That is shallow. [Well-formed lies](bugs/lying-peer-panics.md)
  go deeper, and a peer that holds the secret can still stop a broker.
- An edit names its message or frame by number. When the protocol or a format changes, a kept input may land elsewhere
  and no longer reach its bug.
- Not fuzzed: TLS, a port that demands a login, and the splitting of a TCP stream into frames.

## A partition outgrew its 4 KB

Histories, generations, pairs and fingerprints each added a little to an idle partition. One of CI's fixed variations then added 65,000 partitions, for 279 MB against the 270 allowed.
Every slot of the table of roles, full or empty, was as large as a follower. That now lies in a box, as a leader did. The input is `findings/kafka/sixty-thousand-partitions`.
What the further pointer costs a follower was not measured, and little room is left.
