# Costly requests are parsed elsewhere

The queues and limits that are described here have since been replaced by [one scheduler](scheduler.md).

**Problem.** [Accounts](request-costs.md) limit what each user takes of the data thread, but they cannot stop a request that has begun,
and decompressing one could take half a second. Twelve addresses filled each other's rests. In an independent check they kept a writer out of
three brokers for 12 to 30 s, and the controller changed again and again.

## Options

Only the last was built.

| Option | |
|---|---|
| One chain of rests for all accounts | It moves the wait to an honest user's next large request. |
| Refuse whatever takes more than some milliseconds | An honest gzip batch of 570 KB takes 7 ms. |
| Parse every compressed batch on other threads | Nearly all are tiny, and would pay for two hand-overs. Nor does size tell: a bomb fits in 2 KB. |
| Try for a moment, then give up and begin again in a pool | Chosen. |

A request is tried for 3 ms. That falls to 0.2 ms once clients have had 10 ms of a turn, so that a crowd of requests just under the limit
moves too. It also falls for a connection whose last request was costly, so a producer of large batches wastes the 3 ms once.

The pool has two to four threads, five steps of priority below the others. A free one goes to the account with the fewest requests running,
and then to the one that has used least, halved every 5 s. The line stays on the data thread. So a connection that closes takes its request out,
and a waiting frame counts as that connection's memory.

Looking at the clock for every 16 KiB of input was far too rare for this. That much zstd can yield 64 MB, that many empty deflate blocks
take tens of milliseconds, and each further batch of a request set up a decoder before it looked. It is now done for every KiB that a decoder
takes, for every 256 KiB that comes out, and before each decoder is made. Checking a batch of 2.4 MB of text took 2 to 4% longer with gzip,
1 to 8% with lz4, up to 9% with snappy and no longer with zstd, in three alternating runs on a busy machine. Since then lz4 is given whole blocks.

## Figures

Twelve addresses attacked each of three debug brokers for 10 s. One honest writer sent small records, and another zstd batches of 20 MB, which
need the pool. Each paused for 20 ms between writes. These are single runs on a busy machine.

| Attack from each address | | Small writes | Their longest gap | Large writes | Their longest gap | CPU of a data thread |
|---|---|--:|--:|--:|--:|--:|
| 1 MB of empty gzip blocks, on one connection | before | 2 | 4.5 s | 2 | 4.5 s | 12.4 s |
| | after | 433 | 0.09 s | 121 | 1.5 s | 0.5 s |
| zstd bombs of 2 KB, on eight | before | 1 | 9.5 s | 1 | 9.5 s | 14.3 s |
| | after | 428 | 0.11 s | 251 | 2.2 s | 0.8 s |
| Fetches of 60,000 partitions, on two | before | 15 | 1.2 s | 15 | 1.2 s | 10.4 s |
| | after | 17 | 0.9 s | 17 | 0.9 s | 9.8 s |

## Not solved

- The last row. Such a request is just too short for the pool, and must be handled on the data thread in any case. Turns then last their
  full 200 ms, and a write needs several.
- A bare snappy block cannot be interrupted, and 2 MiB of it can yield 40 MB.
- An account that the pool has not seen goes first, so whoever has many addresses can keep an honest user's costly requests waiting.
- We have not timed honest producers of large compressed batches from end to end. Each of their connections has one request in the pool at a
  time, and on a saturated machine the low priority slows it.
