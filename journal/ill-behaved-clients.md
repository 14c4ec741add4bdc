# The simulator's clients have the habits of real ones

## The problem

An independent check of 0.3.0 found losses and wrong answers that no seed had met. The simulated clients sent each retry unchanged, gave each record a value of its own, named one partition in a request,
and never mixed the two kinds of commit. The checks also excused some wrong answers.

## What they do now

Each bug was planted again (`testing/planted`), and the seeds were run in order until one failed. Only those with transactions are counted, except for the header.

| Habit or check | As in | Planted bug | Seeds run |
|---|---|---|--:|
| Aborted work is done again, with the same values and epoch | librdkafka, KafkaJS | `redone-work-passes-for-a-retry` | 4 |
| Each attempt adds a header | Sarama | `retry-with-another-header-is-new` | 20 |
| Offsets are given up over a socket that stays open | KafkaJS | `kafkajs-need-not-repeat-its-offsets` | 9 |
| Plain commits come between transactions, and some come late | Java | `late-plain-commit-drops-pending-offsets` | 24 |
| An open transaction must be described as open | | `new-coordinator-describes-its-record` | 3 |

Requests also name several partitions. One client winds back all of a request's sequences if any part fails, as KafkaJS does.
Another takes a batch's success for that of earlier ones, as librdkafka does, and every committed record must be read.

Two excuses are gone. An offset may no longer go back to a commit that got no answer. And from cluster version 11 the retry of a commit must succeed, unless eight producers have followed.

## What the seeds then found

Neither failure was a bug of the brokers.

- A committed transaction lacked a record, which we took for [a known loss](bugs/batch-behind-a-reused-sequence-confirms-it.md) until it outlived that fix. The new client had forgotten a final refusal when its connection then broke.
- A reader stood before a missing object. It had expired on the side of a cut that was then lost, so a take-over forgot that. The status said so, and retention was paused.
  The simulated operator now deletes such records, as the guide says. It does so only after lost decisions, and in topics that expire.

## What is missing

Two bugs that were planted again passed 92 seeds each: [the batch that confirms a refused one](bugs/batch-behind-a-reused-sequence-confirms-it.md), and [the late write at a new coordinator](bugs/new-coordinator-lets-an-aborted-write-in.md). A script catches the first (`later-batch-vouches-for-a-refused-one`), and both have tests in `crates/api`.

No producer without transactions winds its sequences back, or names several partitions. The audit still excuses an offset that goes back to an unanswered commit.
