# What a request may cost

The queues and limits that are described here have since been replaced by [one scheduler](scheduler.md).

**Problem.** One Fetch of 6 MB, from a user with no rights, froze a broker for over a minute. It named 60,000
partitions of a topic whose name was 4 MB long, and the name was compared for each of them. Idle connections held
gigabytes in fetch sessions, which were limited in partitions and not in bytes. Idle connections to the HTTP port failed
`/livez`, which meanwhile called the frozen broker alive. The fuzzers saw none of this: their inputs were at most a
kilobyte, and anything under a minute passed.

## The siblings

We read every handler, and then tried what we had found on one real broker. A writer at the attacker's own address
opened two connections for each write, as a script would. The figures are single runs of a development build on a busy
machine, 8 s each, so a gap of 9 s or more means that no write got through.

| Attack | Sent | Longest gap between writes | | Peak memory | |
|---|--:|--:|--:|--:|--:|
| | | before | after | before | after |
| The long name | 6 MB | none got through | 0.0 s | | |
| 100 gzip bombs in a pipeline | 5.8 MB | none got through | 1.1 s | | |
| Bombs on 32 connections | 58 kB each | none got through | 4.8 s | | |
| gzip streams of empty blocks | 30 MB | none got through | 0.6 s | | |
| 60,000 tiny lz4 frames that each declare 4 MB blocks | 5 MB | none got through | 0.6 s | | |
| Fetches of 70,000 partitions, again and again on 16 connections | 2.3 MB each | 1.4 s | 1.5 s | | |
| Five topics of 200,000 partitions | 118 bytes | 4.1 s | 0.6 s | 1,928 MB | 305 MB |
| Eight sessions with long names | 90 MB each | 1.0 s | 0.2 s | 1,052 MB | 654 MB |
| Forty sessions with names of 1,024 bytes | 26 MB each | 1.6 s | 0.6 s | 1,176 MB | 1,091 MB |

In the last two rows the memory used to stay, and is now that of frames which arrive together. Sent one after another,
48 such requests grew the old broker by 898 MB, and a test holds the new one under 400 MB. Two more showed in tests:

- A request that waited behind a long poll counted for its frame, and took thirty times that once decoded. Forty
  connections held 2 GB.
- A `validate_only` CreateTopics makes no records, and the controller's only limit was on records. One request kept
  the control thread busy until the test gave up.

The rest were found by reading, and were not measured before they were mended. A session that had shrunk kept its memory
and counted for nothing. Waiting fetches each held up to 2 MB, and could all fall due in one poll. A search by time
decompressed a batch of every partition at once. Admin requests and searches outlived their connections uncounted.
DeleteAcls tried every filter on every ACL. Groups could take 128 MiB in each of 50 partitions, and a few bytes could ask
for all of it. A pattern could take milliseconds for each topic. Strangers could take every connection, or every open file.

## Time is measured

| Option | |
|---|---|
| A limit in each handler | The bug that began this was in a handler whose author had thought about costs. |
| Count work, as the decoder counts fields | It is deterministic, and we use it where the work is ours. It cannot see into a decompressor: an empty deflate block is ten bits, yields nothing, and makes the decoder build its tables again. |
| Parse on other threads | It covers only parsing, needs a limit on time anyway, and adds a hand-over to every large write. [Added later](parse-pool.md). |
| Measure, and charge the user | Chosen. It covers what nobody thought of. |

The data thread now handles a client's requests as it reads them, and looks at the clock before and after.
A measurement cannot stop a request that has begun, so single requests are bounded too:
the decoder limits the length of every field, and decompression asks whether its time is up for every 16 KiB.

Wall time decides only who waits for the next turn. A refusal or a rest needs CPU time, or a paused broker would blame
whichever client it was serving.

On three brokers at 20,000 small writes a second, three runs took 10.2 to 11.6 s of CPU before and 10.7 to 11.2 s after,
which is within the noise. With 40,000 partitions of three copies on three brokers, and 4,000 producers using lz4, no write
failed and no client was made to rest, in 75 s of CPU against 78 s. The p99 of that one pair of runs was 58 ms against 34 ms,
on a machine where the same binary's p99 varied from 22 to 130 ms.

## Memory is counted where it is kept

A request now says what it takes once decoded, and the driver's existing limit uses that. What outlives a request has a
limit in bytes beside the code that keeps it. When a shared limit forces a connection out, it is one of the user who holds
most. [security.md](../docs/limits.md#what-a-user-can-cost) lists them all, and where they end.

## Liveness

`/livez` fails when either event loop has owed an answer for 10 s. It used to fail after 3 s for the control thread, and
never for the data thread. A hung disk does not count, since a restart would not mend it. The HTTP port used to stop
accepting when it was full, and now closes the oldest connection of the most crowded address.

## The fuzzers

An input fails if it takes too much of the thread's CPU time, or if its peak at the allocator is too high. Neither depends
on other work on the machine. A Kafka request gets 1 s and 2 MiB, and 3 µs and 256 bytes for each of its bytes, with more for
compressed batches and for each partition in the cluster. The costliest inputs of five minutes' fuzzing used 18% of their
time and 53% of their memory.

Editing bytes never makes a large request, because every length must stay right. The new target `large-requests` reads eight
bytes as a request's shape instead. It soon found what reading had missed: ElectLeaders made a step of over a kilobyte from
each four bytes that named the same partition again.

Its seeds hold the extreme shapes of every API, and one of them catches the planted long name, at 23 s against a limit of
8 s. Without those seeds the fuzzer did not find that bug in 7,800 runs. Nor did it in 14,500 more, after we had left it fewer sizes
to choose from, and had made each new order of magnitude of cost count as coverage. So for bugs that need two extremes at
once, it is the seeds that we rely on.

## Wrong guesses

- **That a fully built DFA would tame patterns.** It refused `.*orders.*|.*bills.*|...` beside a counted class, which is an
  honest pattern. A lazy one with a bounded cache takes those at once, and a hostile one a few topics at a time.
- **That first come, first served would do within one account.** With 32 hostile connections at its address, the writer
  still got nothing through, since it stood behind all whose cost was not yet known. The line now goes newest first in
  every other turn.
- **That our first test of the slices could fail.** A planted bug passed it, because the limit on the whole turn hid the
  missing limit on the user.

## Not solved

The rests are for each account, so several accounts fill each other's. Twelve addresses sent bombs of a megabyte to each of three
debug brokers on a busy machine. The longest time without an acknowledgement was 12 s in one run and the whole 30 s in another, and 4 s
with bombs of 75 KB. One chain of rests for all accounts would only move the wait to an honest user's next large request. So costly
requests are now [parsed on other threads](parse-pool.md).

Work that a request leaves for the poll, such as encoding a group's answer, is bounded but charged to nobody. We have not
looked for the worst case of the uniform assignor. The fuzzers run without authentication, and see neither sockets nor
zstd's own allocations.
