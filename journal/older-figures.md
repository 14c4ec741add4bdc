# Figures of older builds

The manual states each figure once, for the present product. These stood there until 0.2.0, and are kept for what they taught.

## Neighbours

200 producers wrote 20,000 records a second to brokers of two cores each, and no neighbour was to double
their p99. One run at each of two commits, of 8 s for each row:

| Neighbour | p99 at c366795 | Times | Largest broker | p99 at 8d32572 | Times |
|---|---|---|---|---|---|
| None | 13.1 ms | | 89 MB | 14.7 ms | |
| Replays 800 MB again and again, with the page cache dropped each time | 15.9 ms | 1.21 | 110 MB | 33.8 ms | **2.29** |
| Asks each broker for 50 MB a hundred times, and reads nothing | 13.2 ms | 1.00 | 89 MB | 16.9 ms | 1.15 |
| Writes 200,000 records a second to one partition | 16.3 ms | 1.24 | 131 MB | 25.7 ms | 1.75 |
| Writes 50 records of 1 MB a second | 15.6 ms | 1.19 | 118 MB | 23.4 ms | 1.59 |
| Holds 5,000 idle connections to each broker | 23.3 ms | 1.77 | 99 MB | 21.9 ms | 1.49 |
| None, again | 13.1 ms | 0.99 | 103 MB | 13.8 ms | 0.94 |

All now pass. At the earlier commit the replay missed, and gave 1.94 to 2.28 in four more trials. The cause was
[the kernel reading ahead](write-ahead-log.md): with only that stopped, two trials gave 1.58. Idle connections were measured straight after the writer of 1 MB records.
Measured first, in one later run, they cost nothing: 17.7 ms against 17.8.

## Overload

- **Twice the usual p99 is not kept.** The design before the present one had two trials on a busy machine. Beside one-record batches the light
  producers' p99 was 5.8 times their own, or 2.1 times without the flood's first 4 s. Beside 2,000 producers of full batches, who all
  time out, it was 40 times. The present one kept 4 to 8 times beside a heavy load that it could carry, and has not been
  measured beside a real flood. [The journal](scheduler.md#numbers) has every trial.

### Before there was shedding

Other producers write 2,000 records a second throughout, and a flood is offered for 12 s. One run of each, at 8d32572:

| | One-record batches, 1 core | Full batches, 2 cores |
|---|---|---|
| Offered a second | 400,000 | 1,800,000 |
| Acknowledged a second | 111,000 | 854,000 |
| Leaders moved | 0 | 0 |
| The others' p99 by the second, before | 8 to 13 ms | 8 to 9 ms |
| The same, until the flood's producers had emptied their queues | up to 561 ms | up to 134 ms |
| The same, from the next second on | 8 to 12 ms, but 29 in one | 8 to 9 ms |
| Largest broker, before and at most | 11 and 205 MB | 8 and 238 MB |

The brokers pushed back, and memory stopped growing within three seconds. It was not all given back by the end of the run. The script
calls the first run a miss, for that one second of 29 ms, which came seven seconds after the waits had returned to normal.

## Goals against an earlier build

These were missed at `06c5daa`. The goals without such a comparison are in [the manual](../docs/known-faults.md).

| | Goal | Measured |
|---|--:|--:|
| `steady`: CPU a message, against `02ccf13` | 0.7 times | About the same, and up to 8% more through a fault |
| [150 brokers with nothing wrong](../docs/scale.md#150-brokers-for-ten-minutes): the p99, against `02ccf13` | No worse | 42 against 26 ms, with 53% more CPU |
| [Heavy producers](scheduler.md#three-runs-in-turn) of one-record batches near the capacity: the p99, against `02ccf13` | No worse | 58 to 95 against 36 to 73 ms |
| The scheduler and the judgement of health | Less code than before | No less |
