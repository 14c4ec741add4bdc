# What fresh seeds found

CI runs the same 2,000 seeds every time, and the code comes to pass them. An independent check ran 22,500 others at `a6a1108`, and eight failed.
Sweeps for this entry then found more. None lost an acknowledged record within the promises. Each is a script in
`crates/sim/tests/regressions.rs`, and each script was seen to fail without its fix. A seed means something only at the commit named.

## Faults of the system

**A demoted leader made way, and was elected again** (7103351 at `a6a1108`). After a blackout it won by its longer log, but its reads hung,
so it could not send the others what they lacked, and nobody was vouched for. It was demoted, and the partition got a leaderless epoch. The election
then went by the furthest log again. Nothing looked at the partition after that, which broke the fourth promise.

The others now elect among themselves if they can, as they would if it were dead. Two reports prove that the further of them holds every acknowledged
write, and the demoted broker sets aside whatever else it has. It still wins if they cannot do without it, but only once every serving member has
reported. We chose that over making way again every few seconds, which would have gone round for ever. The price is that if both others have
old disks, which is beyond the promises, records are set aside with an alarm that the demoted broker might have served.

**A voter stopped while there were four** (7006366 and 8002221 at `a6a1108`). One of three voters was down, and another restarted. There were two causes.

- The change was needless. The restarted voter's answers let the controller decide again, and its first decision was to replace that voter
  for having been away. It registered 40 ms later, but the voters were chosen only twice a second, and the old choice was carried out. A change lifts the
  anchors, so the next fault stopped the quorum. While other voters are wanted, they are now chosen anew after every commit.
- No change went on while a voter was stopping, and four voters can have no anchors. So the voter left two of four behind. A change that is half done
  is now finished, the stopping voter stays for that, and then the anchors are set as usual. A crash in those milliseconds still waits for the dead voter.

**A fenced broker was admitted without its floating address** (8100227, 8106819 and five more of 32,000 at `45c650a`). While it was full or demoted it had asked to
return, which needs no claim, since such a broker keeps its address. The request outlasted a cut, and arrived after the fence. Clients were then told
an address that still led to the heir. The controller now ignores a bare request to return from a fenced broker that has a floating address.

**A forced leader was given an epoch that another had had** (8114505 at `45c650a`). All the voters' metadata was rolled back, and an operator forced a leader
before the replica that had led in the forgotten epochs had reported. Elections leap past any epoch that a report shows, but here none did. Two logs then held
different records at one offset and one epoch, which replicas take for agreement. In this seed the batches overlapped, so the follower hung up for ever.
Had they been of one length, the copies would have differed without a sign. A forced election now always leaps by 10,000 epochs. Two of them
from the same epoch, with the metadata rolled back in between, could still meet.

## Faults of the checks

| Seeds | What was wrong | What is checked now |
|---|---|---|
| 7004584 at `a6a1108` | A voter had restarted and registered, but a cut had kept the controller's word from it, so it was still suspect. The simulator took the cluster for whole, killed the controller in the instant of healing, and demanded another. | A cluster has not settled until every voter is trusted. |
| 7001136, 7002766 and 7017365 at `a6a1108` | A broker's `add` outlived its process, and ended after that of the next run. The address led to the right machine, but the check asked whose `add` had come last. | The address must lead to that machine, and the admitted run must have added it, and not removed it since. With only that changed, all three pass. |
| 8103844 at `45c650a` | A coordinator read its log in over a thousand turns, since the seed allowed it 128 bytes in each. The check took that for a thread that spins. | A turn that loads a piece counts as work. The limit is the same. |

The second of these had an excuse: it passed any broker while any hook was unwell. The new check needs none, and so found 8106819 above.

## Later sweeps

**A data thread spun on a new disk** (6353 at `701a02b`). No segment may be written before the first journal write, so that recovery can tell a new disk from a
damaged one. Checkpoints and flushes waited for that, but compaction did not. With a slow first write it wrote a segment, and then called for a
checkpoint that was always due and could never begin. Compaction now waits too.

**A voter that had lost its floating address accused nobody** (8503145 and 8506197 at `6f63803`, and 8606941 at `cdd677d`). A witness whose own work is late excuses the stalls of
others, since all may be overloaded, and a missing address counted as late work. Of three voters, one with a hung disk then kept its partitions until the
other had its address back or was fenced. A missing address no longer makes a witness doubt itself.

## After seven changes were merged

Unless a commit is named, the seeds here are from working trees between `84f7ae4` and `60c482f`, with the simulator's own changes under way, so only the scripts retell them.

**A voter with an old disk elected itself, and the metadata split in two** (9000976). The other founders had been slow to register, so for a moment there
was one voter, and its disk was later rolled back to that moment. A lone voter is meant to listen for a second before it stands. That had three holes:

- Word of a later term began a new election clock, which cut the second to 150 ms. So the very message that it listened for ended the listening.
- It did not listen at all if its snapshot had several voters, and only its log said that it was alone.
- It stood after the second even while it heard the pulses of another controller, if it had not caught up by then.

The listening now has a deadline of its own, which every pulse of another controller renews. That was a best effort, since such a voter that heard
nobody for a second still elected itself. It now [waits for answers](forgetful-voters.md#a-disk-from-when-there-was-one-voter).

**A voter stayed loyal to a controller that was asking for its vote** (9031425). Heartbeats that had been held up for 30 s went on arriving after the controller
had stood down, and each made the voter ignore trial ballots. A trial from the leader itself is now heard. Such heartbeats from a dead controller would still
hold up an election that needs that voter, until they have all arrived.

**A copy out of the shared files filled the disk** (9034159). It began when there was room, and then the room shrank. A pass was given up only when less than four
slices were left, but a slice may be one batch of any size. A copy now goes on only while all the rest of it fits. The test is in
`crates/storage/tests/store/sharing.rs`. A real compaction does not know its size, so with batches over 4 MB it can still make a disk count as full for a moment.

**A leader resigned in favour of a full disk** (9202040 at `963e34f`). Of two copies, one was on a disk that was full and hung. The other led, could commit nothing, and resigned. Only
demoted brokers were barred from succeeding it, so the full one led from then on. A successor must now be able to store writes, as in any other election. The test is
in `crates/controller/tests/decisions/failover.rs`.

**A follower never caught up** (295). We first suspected gathering, but no writes came in the 90 s that failed, so nothing gathered. The lowest size of a round, 2 KB,
was less than what one batch counts for. A link then carried one batch for each round trip and sync, which a few producers outrun. We first raised
the lowest to 32 KB, which cost the checks of safety the rounds that end after every small batch. It is 2 KB again, and a round that is smaller than a broker's now grows by its first
size whenever 16 in a row have not emptied the backlog. So every catching up begins with single batches, and still ends. The 90 s are unchanged, and so is the size that brokers use.
Carrying what was appended since the last round would outrun any producer, but not shorten a long backlog, which is what this seed seems to have had. We could not replay it: it passes at
`f659e4a`, `e119c07` and `bb48b20`, and at `4863d5b` with 2 KB, so it failed in a working tree.

**The audit began while a hook still hung** (888). A renewal from before the healing hung for its 10 s, the lease ran out, and the broker was fenced in the midst of the check of
retention. This was a fault of the check. An address now counts as in place only once its owner's bad jobs have ended.

**An outage began while the quorum still rested on anchors** (9105430 at `0f9a7c1`). The simulator killed an anchor a millisecond after another voter had registered, and demanded
a controller. The guarantees say that this waits, so it was a fault of the check. A cluster has now not settled until its anchors are lifted.

**Marks that few seeds reached.** What matters is the number of seeds that reach a mark, and not the number of hits, which come in bunches. Five marks had 5 to 9 seeds of 2,000.
Two new faults aim at two of them, and others were made likelier. In the next count the rarest mark had 10 seeds. A first try, which rolled a disk back over a DeleteRecords,
gained nothing, and one that restarted the followers of a hung leader gained nothing either.

## After seven more

The scripts for these are in `crates/sim/tests/scripts`, and each was seen to fail without its fix. None of the seeds lost a record.

**A move's last batch took the room that was kept for new writes** (15000996 at `69e32b3`; `moves.rs`). An arriving replica took a batch if the usable room was at least a
twentieth of the disk, *or* three times the batch, whichever was more. With 219 KB usable and 190 KB to keep, a batch of 67 KB passed. It then took its size three times: in a shared file, in
a segment and in the reserve. The journal's growth took most of the rest, and light writes the last 3 KB. The two amounts are now added. We first suspected the restarts and the copying of shared files, and
neither was the cause. Two things helped, and remain. The move began on an old figure, since a store measures its disk only when it has background work, and this disk had shrunk meanwhile. And the
copy of a move that is called off is kept for 10 s, like that of any removed replica, counted afresh after a restart. The price of the fix is that a move can stall without being called off if it would
leave the disk almost 92.5% full and a batch is over an eightieth of the disk. That took nearly a twenty-fifth before. With the fix, 1,000 fresh runs on disks that fill all passed.

**A starved controller kept its office, and fenced nobody** (20021210 at `419010f`; `starvation.rs`). Its turns took 70 to 140 ms and more, so it counted itself blind and found the reports stale. That is
the [known limit](starved-voters.md#voters-whose-every-turn-is-late) of starved voters. But here it was the only one, its heartbeats came in time, and three voters that were well watched a dead leader for 15 s.
Every voter already collects the reports. One whose own jury has found a live broker dead for 6 s, under one controller, now counts that controller as lost. The 6 s are twice the silence that a new controller is
allowed for a large decision, and with the 3 s of the long wait they leave 6 s for the election. The rule causes elections by itself and has not run on real machines, so it is
**off unless `starved.controller.replacement.enable` is set,** as it is in four seeds of five. The setting [has since gone](bugs/starved-controller.md), and the rule always holds.

| Option | Why not |
|---|---|
| A controller steps aside when it has long been blind | If all voters are starved, the office would go round for ever. Starved voters have no jury, so the rule above leaves them alone. |
| Older reports count | Evidence that old is what fences the living. |
| The same for a demotion that is overdue | A controller may have reason to withhold one. So a broker that only needs demoting still waits for a starved controller. |

**One of two voters restarted, could not register, and was never fenced** (20036876 at `419010f`; `floating.rs`). It had been given the other's floating address. A verdict took both voters, and no witness watches
itself, so its last run stayed in service and was even handed leaders. A fresh report from another run of a voter now counts as that voter's word against the run on record. We did not drop the jury for every
broker that another process answers for, since one late pong from an old run, followed by a cut, would then fence the new one.

**A forgotten fence was taken for an admission** (20018693 and 20028757 at `419010f`; `floating.rs`). This was a fault of the check. After a take-over that lost decisions, the check's record begins anew, and went back to an image from before
a fence. It then demanded that the address lead to a broker which no entry had admitted. A run that was admitted before is now passed over, up to the first image of the new history. In return, the addresses must
be in place within a minute of such a take-over, which nothing had demanded. Until they are, a broker can be advertised at an address that its heir still has.

**The run itself took away the only copy** (21001178 and 21007003 at `06c5daa`). This was a fault of the check. A broker had started without its disk mounted. A partition of one copy was moved
onto it, and ten seconds later the old replica deleted its log, as the metadata said. The run then mounted the real disk, which hid the only copy, and the cluster raised its alarm. The check still counted the old
replica as a holder, and blamed it. It now excuses a record whose last copy was the partition's only replica, on the disk that the run takes away, and only if an alarm is open. No script retells these seeds.

## The rest of 100,000

These failed at `eaaf552`, or at the commit that is named. The seeds about tombstones and false alarms are told of in those bugs' entries.

| Seeds | The cause |
|---|---|
| 78067319, 78094306, 78039099 and 78053579 | [Three faults of the system, and one of a check](bugs/rare-seeds-stall.md). |
| 78017661 | [A reassignment brought back a demoted leader](bugs/demoted-leader-comes-back.md). |
| 78064033, 78072337 and 78088217 | [The check for a spinning thread](bugs/spin-after-a-flood.md). |
| 78009469 and 91021478 | [A known bug](bugs/full-restart-hides-the-tail.md), which is not fixed, on a disk that its excuse did not cover. |
| 91032761 | The story's own writes set off moves for load, and it then lowered their rate to 20 KB a second and gave them 90 s. Left alone they ended after 126 s. It now lets them end before it lowers the rate. The controller went on beginning such moves for 100 s after the load had gone. |
| 92003643 and 95001393, in working trees | [Two waits that added up](bugs/two-waits-add-up.md). |
| 93001456, in a working tree | [Damage that was not read again](bugs/damage-not-read-again.md). |
| 94001417, in a working tree | [The late pulse of a former controller barred a take-over](bugs/former-controller-bars-take-over.md). |
| 95002924, in a working tree | A take-over was declined, since the other survivor was in a later term than the one that the story had read at the heir. The refusal names that term. Why it had begun was not traced, and nothing was changed. |
| 45004921 at `0272723` | All three clocks were behind, by two hours or more, so the brokers rightly refused the clients' timestamps. Healing has since left too few clocks behind for that. `cleanup::healing_leaves_clocks_by_which_any_two_brokers_take_writes` fails without that rule. |
| 22019406 at `a1e97be` | A removed replica keeps its log for 10 s before it sets records aside, and the check looked after 9 s and called them destroyed. It now waits for such logs to go, and fails if they take over 12 s. |

## While six changes met

One round, the health policy, erasure, the read barrier, transfers and pacing were merged within an hour, and 42,000 fresh seeds ran beside that. Each of these faults of the system has a test that was seen to fail without its fix.

| Seed | The cause, and the fix |
|---|---|
| 140012482 | A new copy's first batch began before its log's start. Only a log that had records noted a deletion, so the deleted ones in that batch were never erased. That append now notes one. |
| 140017523 | A reverted leader ended its own epoch before a record that had been read. That answer now waits at the read barrier, as a claim of absence. Our first guess was that only the claim was wrong. The script showed that a leader with nothing uncommitted skipped the barrier altogether. The answer now costs a round trip, which was not measured. |
| 140023421 | A transfer went by free space that was measured before the disk shrank, and filled it. The job that checks ranges now measures it again, before any is written. |
| 140030050 | With one round, a leader made way for a restarted follower that had been reverted, had led, and had written over a committed record. A follower now says where its last reign began. That was not the whole kind: CI's seed 167 at `7a33e5e6` still found a trusted copy that lacked a record. |

Four seeds at `685f3be7` lost the last write of a partition that a restored cluster added again, which `49ab71f8` mended. Seven faults of the checks and stories are in
[replaced tests](replaced-tests.md#fresh-seeds-after-one-round-the-read-barrier-and-transfers), and what is not mended is in [rare-seeds-stall](bugs/rare-seeds-stall.md).

**Marks.** That of a forced leader which serves its log alone was reached by 2 of 5,000 seeds, and by none of CI's. It has a story of its own now. More lingering faults and other weights raised the rest.
At `e89a9c4e` the two rarest marks come to about 16 in 2,000 seeds, and all others to 20 or more.

**Speed.** The profile is flat, but for about 11% in the allocator, so the simulator now uses the brokers'. The machine was too busy to measure the gain. A later build took a third off: 60 seeds took 41 s of processor time for 61, side by side on a busy machine, with the same tally.
It had a profile of 120 other seeds (`-Cprofile-generate`, then `-Cprofile-use`), `-Ctarget-cpu=native`, thin LTO and no incremental compilation, and kept every assertion. What each gave alone was not measured.
Its two builds cost 34 core-minutes, so it pays from about 6,000 seeds on, and CI does without it.

## With transactions, tiers and the mirror

| Seed | At | What it showed |
|---|---|---|
| 160006705 | `757a416d` | [Leftovers hid an object](bugs/leftovers-hide-an-object.md). So they did in 160013878 at `7bc5671c`, which passes with the fix. |
| 160028644 | `2daa71c8` | [A voter that was heard, and heard nothing](bugs/rare-seeds-stall.md#a-voter-that-is-heard-and-hears-nothing), kept the others from electing. |
| 160029478 | `2daa71c8` | Uploaded records were not served after all metadata went back to before a move. That is a limit, but [a bug lay beside it](bugs/trimmed-log-is-not-heard.md). |
| 160035898, 160039558 | `688ca420` | The same history as 160029478. |
| 160055857 | `8960b1b6` | That history again, but [with no alarm](bugs/trimmed-log-is-not-heard.md#two-more-from-seeds-that-only-have-disasters). |
| 160055053 | `8960b1b6` | [An object that stood in for a missing one expired early](bugs/stand-in-expires-early.md). |
| 160049626 | `8960b1b6` | [A mirrored gap outdated two copies](bugs/mirrored-gap-outdates-a-copy.md). |
| 160017986, 160030646 | `2daa71c8` | A fault of the check. It knew a write to a promoted topic by the batch's last bytes, and the cluster had been told to compress. It now reads the record. |
| 160020373 | `2daa71c8` | A fault of the check. A topic's creation committed only after a blackout, and one of its three brokers was said to be gone. Two logs without a stamp look like disks from before the topic, so they wait for it or for an override. The check of leaders allowed for that, and the check of progress now does, if no client has seen a record there. |
| 180000589, 180006613 | `85e01652` | [The new alarm for trimmed logs was false](bugs/trimmed-log-is-not-heard.md#two-more-from-seeds-that-only-have-disasters) for a full follower. |
| 180003966, 180012426 | `85e01652` | A fault of the check. It read the disk of a mirrored partition's copy that had just begun to arrive. It now waits for that move. |
| 180001297 | `85e01652` | Not mended. A topic was not trimmed within 20 s, since its first object of 15,000 records was gathered through the seed's tiny reads. It had got 93% of the way. The check is unchanged. |
| 180015760 | `6d6a9fe8` | [Repeated markers crowded a link](bugs/repeated-markers-crowd-a-link.md). |
| 180039433 | `6d6a9fe8` | [A tiered partition expired late](bugs/rare-seeds-stall.md#seed-180039433-at-6d6a9fe8). |

## The sweeps

Each was stopped when a fix made it out of date, and one that was stopped at an unknown point is given as far as it is known to have run. The aim of 100,000 seeds on the
last commit was not met. About one seed in 10,000 failed, each for a new reason, so a longer sweep should be expected to find more.

| Commit | Seeds | Failures |
|---|---|---|
| Working trees | Three short sweeps from 9000000, each under 10,000 seeds | None |
| A working tree | 0..2000 | 888 |
| The same | 9000000..9010000 | 9000976 |
| A working tree | 9020000..9034160 | 9031425, 9034159 |
| A working tree | From 9050000, under 10,000 seeds | None |
| `0f9a7c1` | 9100000..9106000 | 9105430 |
| `963e34f` | 9200000..9210000 | 9202040 |
| `0896787` | 9300000..9318000 | None |
| `012eb55` | 9500000..9520000 | 9504672, [mended since](room.md#the-overhang) |
| `77ebcb7` | 12000000..12035000 | 12021852, 12022469 and 12033614, each a partition on full disks that is not read to its end |
| With the lone voter's roll call | From 14000000, stopped between 10,000 and 20,000 seeds | None |
| `419010f` | 20000000..20078000 | 20018693, 20021210, 20028757 and 20036876, [explained above](#after-seven-more) |
| `06c5daa` | 21000000..21020000 | 21001178 and 21007003, a fault of the check |
| The same brokers, with that check replaced | 22000000..22020000 | **22001574, 22004795, 22011089 and 22019406,** of which the first and third were [a voter unseated too soon](bugs/stop-during-change-of-voters.md), and the second [a move that ended too soon](bugs/move-ends-below-minimum.md). The last is a check that looks a second too early, and is left as it is |
| `5f19665` | 31000000..31012000 | [31003883](bugs/damaged-leader-yields-in-vain.md) and [31008981](bugs/take-over-declined.md), neither mended |
| `51b49a6` | 41000000..41015000 | 41010934: a broker does not start while it can neither read a segment's damaged end nor therefore set it aside |
| A working tree, with two rounds of syncs | From 43000000, stopped after at least 2,400 seeds | Four, all in the new story of rotting disks |
| `179ee74` | 0..2000 | 50: after a take-over, a new voter never answered. With slightly other dice, 1449 had a take-over declined for a controller of 22 s before. |
| `0272723` | From 45000000, stopped between 4,900 and 10,000 seeds | 45000366, [a start that went back](bugs/expired-records-return.md); 45000436, [an election without end](bugs/repeated-damage-voids-election.md); and 45004921, which is not mended. There a story stops one broker of three while another's clock is two hours behind, so no majority of clocks agrees, and it waits for writes that are refused for their timestamps. |
| `cc560b7` | 77000000..77015000 | 77007623, [a promise that was not written down](bugs/compacted-value-returns.md), which is mended |
| `806633e` | 78000000..78030000 | Four, none of them mended. 78023879 is [a tombstone that went early](bugs/tombstone-goes-within-the-lag.md). 78017661 is [a demoted leader that keeps its partition](bugs/demoted-leader-keeps-it.md). 78009469 looks like [a restart on full disks](bugs/full-restart-hides-the-tail.md). In 78019261 the check of tombstones asks too much: a leader served a value whose tombstone later values had replaced, and a reader goes on to those. That check is unchanged. |
| `806633e` | 78030000..78100000 | Eleven, none of them mended. 78031588 looks like 78019261. Three are [a thread that spins](bugs/spin-after-a-flood.md), and four are [stalls and an address](bugs/rare-seeds-stall.md). 78071396, 78077536 and 78093025 raise [an alarm though nothing was lost](bugs/false-loss-alarms.md), and were not traced. So 15 of 100,000 seeds fail. |
| `eaaf552` | 91000000..91037500 | Four. 91003366 is [a timestamp that stood still](bugs/timestamps-stand-still.md), and 91036501 [a false alarm](bugs/false-loss-alarms.md). 91021478 and 91032761 are [explained above](#the-rest-of-100000). |
| Four working trees after `eaaf552`, with other changes merged in between | About 20,000 in all, from 92000000, 93000000, 94000000 and 95000000 | Five: 92003643, 93001456, 94001417, 95001393 and 95002924, [listed above](#the-rest-of-100000). No sweep of 100,000 has passed. |
| `d8360cb` | 96000000..96027500 | 96003083, [an old disk that forgot its promise](bugs/old-disk-forgets-its-promise.md), which is mended |
| `7c0a39f4` | 97000000..97022500 | Six. Four were [a hung disk that counted as no stall](bugs/metadata-goes-back.md#witnesses), which is mended. 97002915 has [since been mended, and 97015435 has not](bugs/rare-seeds-stall.md#later-sweeps). |
| `0b536c85` | 98000000..98065000 | Two, both mended since: 98009818 is [an election that waits twice](bugs/election-waits-twice.md), and 98021578 [a late registration](bugs/rare-seeds-stall.md). |
| `d6bdc8e` | From 110000000, stopped before 2,000 seeds | 110000703, [a fault of the check](bugs/rare-seeds-stall.md#later-sweeps) |
| `43b6a15` | 120000000..120027500 | None |
| `5be5a9b` | 121000000..121010000 | None |
| `4cce615` | 122000000..122005000 | None |
| Three working trees after `4cce615` | 5,400 in all | 7311999, which fails at `4cce615` too, and [looks like a fault of the check](bugs/rare-seeds-stall.md#later-sweeps). One of CI's own seeds found [a stamp that was early](bugs/slow-answers-stamp-early.md). |
| `e9dfa46` | 130000000..130005000 | None |
| `8f9ff149`, `ba431657` and working trees after it | 140000000..140010500 | 140004797, a fault of the check |
| `685f3be7` | 140010500..140013500 | 140010835, 140011123, 140011543 and 140011801, a partition that was added again; 140011813, a fault of the check; 140012482 |
| `4a44e41d` | 140013500..140015500 | None |
| `4c9f75a5` | 140015500..140018500 | 140016101, a fault of the check; 140017523 |
| `facf6a93` | 140018500..140021000 | None |
| A working tree after `95bcf77b` | 140021000..140026500 | 140022761 and 140023324, faults of stories; 140023421 |
| `b1f27779`, and a working tree after it | 140026500..140032500 | 140030050; [140031641](bugs/hung-voter-keeps-a-useless-leader.md) |
| `841c94fa` | 140032500..140035000 | 140032838, 140033488 and 140033541: writes were never acknowledged. They pass at `933e8487`, probably by `19e9811f`. |
| A working tree, and `933e8487` | 140035000..140037000 | None |
| `e89a9c4e` | 140037000..140042000 | **140039270, 140040318 and 140040531,** [each a fault of the system](bugs/three-seeds-lose-records.md). The aim of 100,000 seeds without a loss is not met. |
| `e89a9c4e` | 150000000..150010000 | None |
| `c22cd685`, the first without one round | 150010000..150025000 | Four. 150013111 is [a loss](bugs/copied-logs-pass-for-moved.md) and 150012227 [a dead member that stayed in sync](bugs/idle-leader-keeps-a-dead-member.md), and both are mended. 150019622 and 150024700 [have no working leader](bugs/rare-seeds-stall.md#seed-150019622-at-c22cd685), and are not. |
| `8db26442` | 150030000..150032000 | Sixteen, all for the first form of that loss's fix, which changed a registration. |
| `455f61b6`, which has every fix above | 150040000..150047000 | None. The aim of 100,000 is not met. |
| `2e6e3dc2`, the code of release 0.2.0 | 150047000..150140200 | **[Four](bugs/a-seed-outvotes-a-survivor.md), one of them a loss in an override.** All are mended since. With the row above that makes 100,200 seeds, and the aim is not met. |
| `757a416d`, with transactions, tiers and the mirror | 160002000..160009000 | One. It and those of the next rows are [explained above](#with-transactions-tiers-and-the-mirror). |
| `7bc5671c` | 160009000..160014000 | One |
| `2daa71c8` | 160014000..160033000 | Five |
| `688ca420` | 160033000..160040000 | Two |
| `8960b1b6` | 160040000..160059000 | Three |
| `bf3f8f31`, `1519f237` and `ada81a9d` | 160059000..160069000 | None |
| `85e01652` | 180000000..180015000 | Five |
| `6d6a9fe8` | 180015000..180040000 | Two, a stall and a late expiry. None lost a record or gave a wrong answer. That is 25,000 seeds, so **the aim of 100,000 on one commit is not met.** The rows from `757a416d` on make 107,000, of which 19 failed. |
| Several from `eb6fd43e` to `06fb0657` | 6,000 from 200000000 on | None |
| `b73894b9` | 40,750 from 210000000 on | Three. 210033000 is [a record that expired early](bugs/clock-set-back-and-forth.md), which is mended. 210033105 and 210036087 are [stories that ask too much](bugs/rare-seeds-stall.md#two-stories-that-ask-too-much-at-b73894b9). |

## The sweep of release 0.3.0

The release's code is `11325419`. It differs from `b73894b9` by the fix for clocks, and by a change of a broker's turns at its disk, with which 300 seeds gave the same traces. The fix acts only if a broker's two clocks part.
So a seed whose storm has drawn no fault of a clock was not run again. A hundred of those gave the same traces at both commits.

| Of 210000000..210100000 | Seeds | Failures |
|---|--:|---|
| Run only at `b73894b9`, with no fault of a clock | 29,718 | 210036087 |
| Run at both | 11,032 | 210033105 |
| Run only at `11325419` | 59,250 | 210096501, [a leader that stayed](bugs/rare-seeds-stall.md#seed-210096501-at-11325419); 210060288, [a false alarm](bugs/alarm-before-the-next-read.md); and 210061558, [a batch that was not erased](bugs/erasure-misses-a-shared-file.md) |

So **five of 100,000 fail,** and none is mended. None of them lost a record or gave a client a wrong answer. Two are faults of the system, and three look like faults of the simulator.

## Seed 581 at 6fe36d71

After an adoption, one of seven brokers had not registered within 15 s, and its partition had no leader. Nothing was lost. The others registered one after another, seconds apart.
The seed lowers a voter's answers to pulls from 32 MB a second to a few KB, and every broker needed the whole image. [That was the cause](seeds-of-0.5.0.md#seed-581-at-6fe36d71).
