# The checks of release 0.5.0

The code was frozen at `2e79289b`. One fix came later: a fresh seed showed that [aborted records could pass for committed](bugs/adoption-after-a-purge-revives-aborted-records.md) after a crash.
All checks here are older than that fix. They ran on one machine of 32 cores, beside builds and other checks, at a load of 20 to 150.

## On the frozen code

| Check | Result |
|---|---|
| CI, on a fresh clone | All 3,442 tests passed, in 29 minutes. |
| [Records of real clients](check-of-0.5.0.md) | No loss and no wrong answer. One abort of librdkafka hung. |
| The 666 cases that CI leaves out | **Two did not end as listed.** [KafkaJS lost a record](bugs/kafkajs-loses-records-in-a-rolling-restart.md) past the guard against its retries, and [a rebalance stood](bugs/rebalance-stands-five-minutes.md) for 50 s. Both come and go, and both have been seen on 0.4.0. |
| A cluster of 0.4.0 with transactions, tiers and a standby is upgraded under load, taken back and upgraded again | It held. It is the case `last-release-is-upgraded-taken-back-and-upgraded-whole`. |
| Fresh seeds | **Two of 7,000 failed:** that wrong answer, and a stall that stays. A release should have 20,000. [The journal has each](seeds-of-0.5.0.md). |
| `cargo install` from a local git URL | It worked. Our first try shared a build folder with another clone, and so installed that one's binary. |

## On somewhat earlier commits

| Check | Commit | Result |
|---|---|---|
| `cargo xtask guard`, by its script, on a quiet machine | `2d7ef44d` | **It failed,** with [three losses against 0.4.0](figures-of-0.5.0.md). We release all the same, since 0.4.0 has losses and wrong answers that this mends. The changelog says what is slower. |
| `cargo xtask package`, from a fresh clone | `afeeaf4a` | It worked, in 28 minutes. The binary from the Debian package ran the demo. The package was unpacked and not installed. |
| `cargo run --release -- demo`, from a fresh clone | `1de6c552` | It worked. |
| The 665 cases that CI leaves out | `afeeaf4a` | **Five did not end as listed,** as below. |
| The 24 planted bugs whose lines changed in [the renaming](names-of-0.5.0.md) | After it | All compile. None was planted. |

| Case | Why it failed |
|---|---|
| `busy-log-starves-scrub` | [Its set-up](replaced-tests-0.5.0/scrub.md) was that of the old store. |
| `keyless-kafkajs-stores-twice` | 13 records were lost and 13 doubled, exactly [as once before](bugs/keyless-kafkajs-stores-twice.md). That is probably the client's known fault. |
| `split-sends-lose-records-in-a-rolling-restart` | The same loss of KafkaJS as above. |
| `nobody-demotes` | [A flood on busy cores](bugs/flood-sidelines-a-broker.md). We first took it for a regression, but 0.4.0 failed twice of two beside it. |
| `stale-broker-of-kafka-has-the-standby-compact` | A time-out before its verdict, which we did not trace. It held in two later runs. |

## Faults of wording that stay

- A restore of a deleted topic says that the backup has no such topic, and does not point to earlier backups.
- After a blackout just after a drain, `shoal status` says Healthy above a line that nothing expires without the drained broker.
- `shoal produce` into a mirror topic says that a refused line may have got through.
- With every bootstrap broker down, the error names only the last.

## Not run

`cargo xtask long` as a whole, the storm, the ignored models, `cargo xtask old-clusters`, the fuzzers on new inputs, and anything under an enforced cap on memory.
