# A check of the standby, the hang-ups and logins without a controller

Three designs came just before release 0.3.0, and only their authors had tried them. An independent check read each, and then tried it on real processes, with librdkafka, kcat and raw requests.
All of it shared three cores of a very busy machine, with data in memory. So each time is compared only with a control that ran beside it.

## What it found

No record was lost, and no idempotent producer's was doubled. These three faults are open.

1. **A producer that is over its quota is hung up on, in a cluster that is well.** By our reading, its offsets wait unread behind its throttled writes, and `HangUps::ring` takes that connection for an idle one.
   The application sees no error, but can lose nearly half of its rate. The case is `throttled-producer-is-hung-up-on`. Sparing a muted connection may mend it, though not where the quota bites only at the group's coordinator.
2. **A producer that has left is remembered after its transaction has timed out,** by the code for one or two hours. With no transaction open, three idle `kcat -P` in a row were hung up on, and exited with 1.
   That takes the same address, the same version of librdkafka, and a single broker. With three brokers kcat logs an error and goes on. The case is `ended-transaction-ends-kcat`.
   [The design](bugs/librdkafka-hangs-after-a-blackout.md) admits the five hang-ups, but not for how long they can come.
3. **After a crash, a broker without a controller can accept a password whose change it had confirmed.** The change was the last before SIGKILL, in one run at once and in another 15 s before it.
   The two changes before that one held, and after SIGTERM so did this. We suppose that the broker does not know its last entry to be committed.
   The old password got only `shoal status`, which is within what [security.md](../docs/guides/security.md) says, so there is no case.

For the first, four stock producers ran beside four that hid the library's name. Each had a quota of 100 KB a second.

| Seconds a transaction, once the quota bites | Name hidden | Stock | Hang-ups |
|---|--:|--:|--:|
| One broker, 500 KB, 12 transactions each | 5.0 | 6.5 to 12.4, mostly 10 | 60 |
| Three brokers, 500 KB to each, 12 transactions | 5.0 | 1 to 10, and 6.2 on average | 45 |
| One broker, 2.5 MB, 4 transactions | 25 | 25 | 53 |
| Three brokers, 2.5 MB to each, 4 transactions | 24 | 24 | 44 |

## [The standby](sync-in-the-turn.md)

A preloaded library harmed the writes that the data thread itself made to the write-ahead log. It also noted in shared memory each record whose write had returned, and the clients looked there at each acknowledgement.
An idempotent producer always wrote. About 150 raw connections more brought the I/O threads in. In the end every record was read back.

| Fault | Brokers | Outcome |
|---|---|---|
| One such sync in seven takes 4.5 to 5.5 ms, around the standby's 5 | 1 and 3, with and without I/O threads | 13,000 late syncs and 704,000 acknowledgements, with no loss or crash. |
| The leader's sync hangs | 3, with and without | Another led after 3.3 to 3.5 s, and writes went on within 4 s. |
| It hangs, and then fails | The same | The same, and the broker then exits with 1. |
| SIGTERM while it hangs, or while every write hangs | The same | Writes went on after 0.2 s, and the broker exited with 0 within 0.6 s. |
| A follower's sync hangs | 3, with | It left the in-sync replicas after 0.45 s, and writes went on. |
| EIO after 0, 4.9, 5.2 or 50 ms | 1 without, 3 with | It exits with 1, and starts again whole. |
| ENOSPC after 0 or 5 ms | The same | It goes on. |
| The file system fills | The same | One broker refuses writes, and three move the leader. Both recover once there is room. |

Twice an acknowledgement seemed to come before its sync.

- At first each record had one marker, and a few were never seen. We took that for markers that the log's layout had split, and gave each record two. Then no record was missed on every broker.
- Still, in three runs, 16 to 97 records were not in one replica's write-ahead log. A checkpoint can overtake a frame, which is then never written. So the library was taught segments too, and their syncs were delayed by 100 ms.
  A slow log then brought it about for 150 records, and each was in a synced segment before its acknowledgement. The earlier ones were not traced so.

## The hang-ups

| Tried, beside the two faults | Outcome |
|---|---|
| A producer pauses for 3 s before and after sending its offsets | No hang-up. |
| Round trips of 300 to 1,000 ms, and of 150 to 600 ms with SCRAM | No hang-up, and the control's times. |
| A round trip of 2 s | Hang-ups make a transaction take 9.5 s in place of 6, and an idle producer beside it is told that all brokers are down. Every transaction commits once. |
| All three brokers restart in turn during a long transaction | 11 hang-ups, some on idle kcats, which go on. The transaction commits. |

The client id plays no part in whom a broker hangs up on.

## Logins without a controller

Broker 1 went down. Users were then added and deleted, and passwords and rights taken back. The other two were killed, and broker 1 started alone. Twelve users each tried ten of the tools' questions, a write, a fetch and Metadata.

- Only the status was answered, and only with Describe on the cluster. A super user was refused the question behind `shoal gone`, and the credentials.
- A password or a right that was taken back during the broker's absence still got the status, as documented. A new or unknown user was hung up on.
- Seven connections asked every 3 ms while the controller came back. Those with an old password were closed, and those without the right went straight to a denial. Neither kind had one request served.

## Not tried

Power cuts and real disks under the standby, more than two I/O threads, and logins by PLAIN, token or certificate.

## Power cuts amid late syncs

The three runs above whose records were missing from a write-ahead log were taken up again. In the case `power-cuts-amid-late-syncs-lose-nothing`, syncs take 4.5 to 5.5 ms now and then, and three file systems lose power eight times.
After each cut, every acknowledged record is looked for in the files of each disk by itself. None was missing. By the code, the standby hears of a sync only once the call has returned. So the checkpoint remains the only explanation that we have.
