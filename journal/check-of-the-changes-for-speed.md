# A check of the changes for speed

An independent check of gaps on links, spaced fetch responses, dark racks, cells, catching up, and helper threads. It ran for half an hour on six crowded cores.

## Found

[catching-up-crawls-on-far-links](bugs/catching-up-crawls-on-far-links.md), which costs only time. 0.5.0 does not have it.

## What ran

The audit ran behind `toll.c`, with 20 to 90 more idempotent producers of librdkafka, since links gather only for many. In the first run, round trips between brokers grew from 6 ms to about 100.
No metric shows a gap or a spaced response, so it is only inferred that those paths were taken. Checks that need a longer run had no cases.

| What ran | Result |
|---|---|
| Six brokers at 450 µs a packet, 17 faults and a rolling upgrade from 0.5.0, with the version raised | All 43 checks with cases held, for 386,000 writes and a flood of 817,000. |
| Six at 400 µs, with transactions and pinned deciders, 29 faults | All 54 held. |
| Three at 250 µs, with transactions and 22 faults. Each was also paused for 250 ms every second or two, which brought I/O threads. | All 37 short checks held. |
| Four at 400 µs, with those pauses, 10 faults and an upgrade | All 29 short checks held. |
| Nine at 900 µs, 28 faults | The network collapsed, and 11 checks failed. See below. |
| 120 topics of one to four copies on 12 and 16 brokers, with `placement.peers` from 2 to 6, and with brokers dead or drained | Copies were in different racks, and leaders in every rack. |
| Twelve brokers, with spikes of 500 to 600 ms at single machines, or of 480 ms at a whole rack afterwards | No rack was fenced. |

## The collapse

The last run offered far more than its links could carry. Round trips passed a second, partitions took no write for up to 35 s, some refusals took over 5 s, and 136,000 sends of the flood failed. It was not compared with 0.5.0.
Readers and some writers never finished, which the audit counts as records that are missing or invented. So the flood's record was checked apart:

- Readings and acknowledgements agreed at every offset that two of them had, and no reading had a hole. No reader reached 5,744 of the 167,000 acknowledged records, so those are unchecked.
- 278 records were stored twice, amid delivery time-outs. That fits [new-epoch-stores-twice](bugs/new-epoch-stores-twice.md), but the epochs were not looked at.
- Every acknowledged write to the audit's own topic stayed. The 2,570 "invented" records had the names of writers that never finished.
- Three paused brokers ended by SIGHUP, just as a shell of the tester's ended.

## Leads

- After that run's writers had stopped, some round trips were still over a second, with only the last reading going on. The monitors' own pings and knocks may keep a link of 1,100 packets a second full.
- A link never forgets its shortest round trip. So after a change of route its gap should stay at the longest until it is made anew. This was only read.
- In a rack of many machines, an uplink's first spike is now allowed only a small share of what single machines have shown. Racks of four were too small to show it.
- Deciders never left or came home by themselves, and no thread was dismissed on trial, since no broker got a whole core.
