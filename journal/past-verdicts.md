# Past verdicts on the promises

[Today's verdicts](../lab/promises.md#the-verdicts) replace these.

An independent check, which wrote none of the brokers' code, held Shoal against [its promises](../lab/promises.md) from outside, with every broker a process of its own.
[Later runs](#after-the-eight-roots) come first. The verdicts on P1 to P90 are for commit **`4764f56`**. They go by runs of [the storm and the squall](../lab/storm/README.md), [the audit](../lab/audit/README.md) and [the cases](../lab/cases/cases).

**Broken** means that a run on real processes broke the promise, even if only on a starved machine, or in a way that a document admits. A promise that an older run broke stays broken until its cause has been fixed.
**Held** means that the runs put the promise to the test, as far as the table says, and did not break it. It does not mean that no bug is known:
the simulator and the tests show others, which the last column names. [The known issues](../docs/known-issues.md) describe them.

## With one round as a setting

All were of `933e8487`, at a load average of 50 to 190.

| Tool | Seed | Brokers | Minutes | Rounds of a write | Writes acknowledged | Result |
|---|--:|--:|--:|--:|--:|---|
| [storm](../lab/storm/README.md), `--locked` | 412601 | 6 | 5, and the drills | 2 | 175,358 | Passed |
| [audit](../lab/audit/README.md), `--flood 4000` | 413301 | 3 | 10 | 2 | 495,230, and its flood | Passed. Two checks need more brokers. |
| `lab/storm/pairs` | 21 | 6 | 5 | both | 79,616 | Passed |
| `lab/storm/rebuilds` | 22 | 6 | 2.5 | 2 | not counted | Passed |

No run lost or moved an acknowledged record, or stored one twice. **`e89a9c4e` has since changed how followers confirm writes, and none of these was repeated on it.**

The 288 cases that CI leaves out last ran on earlier commits, most of them while one round was the default, and 283 held. Three could not run, were repaired, and hold.
`nobody-demotes` and `overload-refuses-nothing` failed on a busy machine, and held at a higher priority.

## After the eight roots

Each was made once, with a new seed, on 32 cores at a load average of about 70. The audit ran with `--flood 4000`. No run lost or moved an acknowledged record, or stored one twice.

| Tool | Commit | Seed | Brokers | Minutes | Writes acknowledged | Result |
|---|---|--:|--:|--:|--:|---|
| storm, `--locked` | `a4584148` | 390601 | 6 | 4 | 235,709 | **Failed,** by a drill's own mistake: it expected partitions to wait for a broker that was drained |
| audit | `a4584148` | 391601 | 6 | 10 | 513,544 | Passed |
| storm | `98472bc5` | 390301 | 3 | 4 | 222,331 | Passed |
| storm, `--locked` | `1cca7f4d` | 390602 | 6 | 4 | 230,071 | Passed |
| squall | `1cca7f4d` | 392301 | 3 | 5 | 72,215 | Passed |
| audit, `--rot` | `1cca7f4d` | 391301 | 3 | 10 | 517,216 | **Failed:** 1 of 293 answers of `/readyz` was [503 beside a slow broker](bugs/slow-broker-fails-readiness.md) (P76), and the check of overdue writes had no case |
| storm, with two melees | `d24608cf` | 390603 | 6 | 2 | 146,831 | Passed |

P91 to P108 held as far as [their rows](../lab/promises.md#later-promises) say, and P107 is unchecked. P63 and P67 were broken by [a bug that is now fixed](bugs/newcomer-is-taken-for-a-copy.md).
The cases that broke P2, P7, P9, P10, P16, P20, P37, P49, P55, P63 and P68 at `4764f56` now hold. A librdkafka consumer [still hangs](check-of-waits-and-histories.md#found) now and then (P59).

## The runs

All ran on `4764f56`, at the same time, on one machine with 32 cores, beside builds and other tests. Its load average was about 70 in the median and 169 at most, and its host took about a sixth of its processors' time.
The audit ran with `--flood 4000`, a tenth of its usual load. The seeds are new. Each run was made once, and failed ones are shown too. The storm's drills come on top of its minutes.

| Tool | Seed | Brokers | Minutes | Writes acknowledged | Result |
|---|--:|--:|--:|--:|---|
| storm | 970301 | 3 | 30 | 741,983 | Passed |
| storm, `--locked` | 970601 | 6 | 30 | 715,586 | **Failed:** beside a hostile client, probes got no write into two partitions for 2.1 and 2.7 s |
| audit, `--rot` | 980301 | 3 | 30 | 1,485,419 | **Failed:** a librdkafka consumer hung once |
| audit | 980601 | 6 | 30 | 1,475,754 | **Failed:** 2 of 805 answers of `/readyz` were 503 beside a slow broker |
| squall | 990601 | 6 | 15 | 138,176 | Passed |

No run under load lost or moved an acknowledged record, or stored one twice. Several cases did. Each of the three failed runs failed one check.

- **In seed 980301** one broker was killed and fenced, and a second lost power a moment later. About 13 s after that, one of the three librdkafka consumers stopped sending its statistics, and the audit replaced it.
  That looks like [the known deadlock in that client](bugs/librdkafka-deadlock.md), but no stacks were taken, so it is an inference.
- **In seed 980601** a leader whose network had 100 ms of delay dropped a healthy follower from 18 in-sync sets, and was demoted 0.7 s later. The follower was not ready until it was back in them, about 2 s after it had been dropped.
  That is [a known bug](bugs/slow-broker-fails-readiness.md), which seed 950601 showed too.
- **In seed 970601** the limit beside a hostile client is 2 s, and the load average was then about 110. The attacked broker led both partitions, and was demoted as slow during the attack. The probes connect anew for each write, and took up to 3.1 s.
  Producers with standing connections had gaps of at most 1.7 s there. That fits [the known wait of a newcomer behind a flood](bugs/newcomer-waits-behind-a-flood.md).

The audit's check of overdue writes is the strict one that failed at `5be5a9b`. It had been given a wider excuse, which [was taken back](replaced-tests.md#the-census-and-overdue-writes), and [the broker was fixed instead](bugs/overdue-write-blames-replicas.md).
The storm's census [now asks all brokers at once](bugs/census-disagrees.md).

### The cases

All 302 cases of that commit ran, each once, and each reached its verdict. Those of `calm` and `hostile` ran last, but not on a quiet machine.

| Cases | Result |
|---|---|
| The 280 that are expected to hold | All held. |
| The 22 that are expected to fail | 21 failed. `busy-partition-never-catches-up`, which is marked as a matter of luck, held. |
| Two that were added after `4764f56`, for bugs that other independent checks found in it | Both failed on `4764f56`, and both lose acknowledged records. They are [`stale-proof-after-a-freeze`](bugs/stale-proof-after-a-freeze.md) and [`leap-into-a-dispute`](bugs/clocks-wrong-together.md). |

In `restore-strands-consumers` the Java consumer read none of its 20 partitions, where it had read 13 when [that bug](bugs/restore-strands-consumers.md) was found.

Three variants of cases, which are not in `cases/`, failed at `5be5a9b` and were not run again. Their bugs are still open, so they still count:

- In the story of `last-decision-goes-unseen` there is now an alarm, but [the confirmed setting is still gone](bugs/metadata-goes-back.md). That showed in two runs of two.
- In that of `commit-arrives-late`, with no close of the connection, [a confirmed offset went back](bugs/abandoned-commit.md) from 12 to 11.
- In that of `all-clocks-ahead`, with the clocks ahead from the founding, [all 100 acknowledged records were deleted](bugs/clocks-wrong-together.md).

**Not done by this check:** the controls of the cases, the melees, a squall on three brokers, `scale/rack`, `cases/versions` and the README's commands.
No cluster had more than nine brokers. The runs under load have no hostile client that has logged in, and no override that is meant to lose records.

To repeat the runs:

```text
storm/storm target/release/shoal --seed 970301 --brokers 3 --minutes 30
storm/storm target/release/shoal --seed 970601 --brokers 6 --minutes 30 --locked
python3 audit/local.py --out target/audit3 --seed 980301 --brokers 3 --seconds 1800 --flood 4000 --rot
python3 audit/local.py --out target/audit6 --seed 980601 --brokers 6 --seconds 1800 --flood 4000
storm/squall target/release/shoal --seed 990601 --brokers 6 --minutes 15
cases/cases target/release/shoal
```

## The verdicts

Of the 90, 62 held and 28 are broken (P2, P7, P9, P10, P12, P15, P16, P19, P20, P23, P25, P27, P28, P31, P37, P39, P42, P49, P55, P56, P59, P63, P68, P75, P76, P81, P87, P89).
None is wholly unchecked, but many were checked only in part, as the table says. Of those that held, 19 have an open bug against them.
Of those that are broken, 3 were broken only by runs of older commits (P15, P19, P27).
Since `4cce615`, P39 and P75 have gone from held to broken, by a new case for a bug that was already there. None has gone the other way. The bug that broke P2 then is fixed, but a fix of another bug has broken it anew.

Every run and case in the table is of `4764f56`, unless the row names another commit. The last column has the bugs that the journal calls open, partly fixed or beyond a fix, and [its index](bugs/README.md) may be newer.

| | Promise | Verdict | By what, and how far | Open bugs |
|---|---|---|---|---|
| P1 | Acknowledged once every in-sync replica has synced | held | Audit, for "at least two" and under power cuts. Cases: `every-copy-syncs-first`. |  |
| P2 | An acknowledged write stays readable | **broken** | Fails: `stale-proof-after-a-freeze`. A deletion that its client had given up took a new topic with its record, after one broker was frozen. The promise held in the storm, the audit and the squall, and the empty fetches of `4cce615` did not return. Cases that hold: `slow-consumer-starves`, `retention-starves-compaction`, `full-reads`, `stale-retention`, `two-flipped-bits`, `read-errors-for-a-moment`, `live-copy-is-not-asked`, `lease-uses-up-the-wait-for-the-disk`. | [reverted-machine-stays-trusted](bugs/reverted-machine-stays-trusted.md), [two-old-disks-outvote](bugs/two-old-disks-outvote.md), [two-histories-one-epoch](bugs/two-histories-one-epoch.md), [given-up-change-undoes-a-later-one](bugs/given-up-change-undoes-a-later-one.md) |
| P3 | It survives a blackout | held | Audit, with real losses of unsynced writes. Cases: `user-stops-restarts`, `slower-disk-then-blackout`, `many-acls-slow-restart`. |  |
| P4 | `acks=1` and `acks=0` wait too | held | Storm and audit, for `acks=1`. Cases: `every-copy-syncs-first`, `unanswered-writes-are-stored`, `unawaited-behind-a-poll`. |  |
| P5 | Refusal below `min.insync.replicas` | held | Audit, for a minimum of two, and squall, for one of three. Cases: `three-in-sync`, `demoted-while-moving`. |  |
| P6 | One live replica serves reads | held | Audit on six brokers, for the first record only. Cases: `lone-replica-serves-everything`, `lone-successor-never-compacts`. |  |
| P7 | The last copy is never destroyed | **broken** | Fails: `two-snapshots-outvote`, `stale-proof-after-a-freeze`. At `5be5a9b` records were also deleted when all clocks were ahead from the founding, and that bug is still open. The case `two-snapshots-outvote` sets its records aside. Cases that hold: `refused-bytes-expire-records`, `all-clocks-ahead`, `late-mount`, `old-start-after-force`, `damage-destroys-the-rest`, `mending-destroys-the-good-copy`, `recovery-erases-sound-records`, `stale-compaction`, `cut-off-retention`, `election-while-widening`, `one-delete-takes-two-topics`. | [two-old-disks-outvote](bugs/two-old-disks-outvote.md), [unseen-damage-is-a-second-disk](bugs/unseen-damage-is-a-second-disk.md), [clocks-wrong-together](bugs/clocks-wrong-together.md), [cut-copy-keeps-its-holes](bugs/cut-copy-keeps-its-holes.md), [given-up-change-undoes-a-later-one](bugs/given-up-change-undoes-a-later-one.md) |
| P8 | A failed sync ends the broker | held | One failed sync of each of four kinds of file. Cases: `failed-sync-ends-the-broker`. |  |
| P9 | Offsets are dense and grow | **broken** | Fails: `two-snapshots-outvote`. In that case a partition's end goes back. The promise held in the storm, the audit and the squall. Cases that hold: `single-copy-unmounted`. | [two-old-disks-outvote](bugs/two-old-disks-outvote.md) |
| P10 | What was read stays | **broken** | Fails: `two-snapshots-outvote`. In that case committed records disappear, though no consumer has read them first. The promise held in the storm, the audit and the squall. Cases that hold: `false-truncation`, `two-histories-one-epoch`, `two-histories-among-many`. | [two-old-disks-outvote](bugs/two-old-disks-outvote.md), [given-up-record-returns](bugs/given-up-record-returns.md), [cut-copy-keeps-its-holes](bugs/cut-copy-keeps-its-holes.md), [two-histories-one-epoch](bugs/two-histories-one-epoch.md) |
| P11 | What is read was written | held | Audit with flipped bits, for values. Squall, for keys, headers and times in five codecs, without flipped bits. Cases: `damaged-single-copy`. |  |
| P12 | Once and in order | **broken** | Fails: `stored-again-in-a-new-epoch`. The promise held in the storm, the audit and the squall. Cases that hold: `eviction-without-evicting`, `recreated-for-producer`, `young-gap`, `producer-id-after-take-over`. | [new-epoch-stores-twice](bugs/new-epoch-stores-twice.md) |
| P13 | A steady producer outlives a flood | held | Not the day. Cases: `steady-producer-outlives-a-flood`. |  |
| P14 | Latest offsets come from a confirmed leader | held | Storm and audit. Cases: `consume-stale-end`, `stale-leader-resets-consumer`. | [full-restart-hides-the-tail](bugs/full-restart-hides-the-tail.md) |
| P15 | No idempotent write fails | **broken** | **By older runs only.** In two starved audits of `d6bdc8e`, 49,771 writes of the flood timed out, and no fix for that has been shown. No idempotent write failed in the audits of this commit. | [forged-producers](bugs/forged-producers.md), [coarsened-ids-refuse-newcomers](bugs/coarsened-ids-refuse-newcomers.md) |
| P16 | A fault never costs a right answer | **broken** | Fails: `late-change-undoes-a-later-one`, `late-reset-after-the-application-resumed`, `late-reset-after-a-deletion`. At `5be5a9b` a late commit also undid a later one when no close followed it, and that bug is still open. The promise held in the squall, and the audit's check of overdue writes passed in its strict form. Cases that hold: `group-list-misses-groups`, `groups-vanish-while-moving`, `own-epoch-ends-too-late`, `lone-leader-answers-one-by-one`, `commit-arrives-late`, `commit-to-old-topic`, `offset-of-old-topic`, `stale-delete-records`, `deleted-yet-confirmed`, `no-such-group`, `sync-while-loading`, `create-says-it-exists`, `group-hides-refusal`. | [abandoned-commit](bugs/abandoned-commit.md), [given-up-change-undoes-a-later-one](bugs/given-up-change-undoes-a-later-one.md) |
| P17 | One leader an epoch | held | Storm and audit. | [two-histories-one-epoch](bugs/two-histories-one-epoch.md) |
| P18 | A stale leader refuses | held | Audit. Cases: `recreated-topic`. | [refused-write-takes-effect](bugs/refused-write-takes-effect.md) |
| P19 | One order of changes | **broken** | **By older runs only.** At `5be5a9b` a confirmed setting was lost after most voters were restored, and that bug is still open. The case `last-decision-goes-unseen` asks only for the alarm. The promise held in the storm and the audit. Cases that hold: `last-decision-goes-unseen`, `old-voters-come-back`, `backup-from-when-alone`, `moves-are-seen-alike`. | [lone-voter-forks](bugs/lone-voter-forks.md), [metadata-goes-back](bugs/metadata-goes-back.md) |
| P20 | A confirmed change stays | **broken** | Fails: `late-change-undoes-a-later-one`, `stale-proof-after-a-freeze`. A confirmed setting is also lost as under P19. The promise held in the storm and the squall. Cases that hold: `given-up-change-undoes-a-later-one`, `second-given-up-change-undoes-a-later-one`, `second-given-up-deletion-of-librdkafka`, `reassignment-undone`, `reassignment-undone-by-cancel`, `stand-in-undoes-reassignment`, `deposed-controller-says-yes`, `abandoned-request`, `crossed-list-changes`, `given-up-deletion-behind-a-long-poll`, `given-up-deletion-behind-a-forwarded-request`, `given-up-deletion-beside-a-held-creation`, `deletion-arrives-ahead-of-its-close`, `given-up-change-behind-a-long-backlog`, `given-up-deletion-behind-a-backlog-of-librdkafka`, `pipelined-admin-refused-for-good`, `batch-of-deletions-refused`, `raw-window-refused`. | [metadata-goes-back](bugs/metadata-goes-back.md), [given-up-change-undoes-a-later-one](bugs/given-up-change-undoes-a-later-one.md) |
| P21 | Settings take effect at once | held | Audit, for retention. Cases: `unset-unknown-name`, `compact-and-delete`, `throttle-debt`. |  |
| P22 | No promise rests on one clock | held | Storm and audit. No run stopped a machine's clocks. Cases: `one-machines-clock`. |  |
| P23 | A new leader within 15 s | **broken** | Fails: `two-of-three-return-in-vain`, `power-cut-beside-silent-voter`. No disk is harmed in either, and the fifth promise wins by design. The promise held in the storm and the audit, with harm in one rack. Cases that hold: `cut-off-voter-returns`, `crash-beside-silent-voter`, `udp-blocked`, `blind-witness`, `unvouched-leader-stays`, `long-probation`, `slow-and-lossy-leader`. | [anchors-outlast-a-return](bugs/anchors-outlast-a-return.md), [broken-hook-stops-brokers](bugs/broken-hook-stops-brokers.md), [demoted-leader-keeps-it](bugs/demoted-leader-keeps-it.md), [no-controller-unexplained](bugs/no-controller-unexplained.md), [reboot-beside-silent-voter](bugs/reboot-beside-silent-voter.md), [refused-voter-cannot-stand-in](bugs/refused-voter-cannot-stand-in.md), [wiped-plus-dead-stops](bugs/wiped-plus-dead-stops.md), [slow-and-lossy-leader](bugs/slow-and-lossy-leader.md), [rare-seeds-stall](bugs/rare-seeds-stall.md), [two-of-three-return-in-vain](bugs/two-of-three-return-in-vain.md) |
| P24 | A lost rack | held | Storm and audit, with racks of one or two brokers. This check did not run `scale/rack`. |  |
| P25 | One death moves all its leaders | **broken** | Fails: `stock-clients-wait-a-minute`. An untuned producer is blocked for long. The leaders do move together in the audit, which times 12 partitions. Cases that hold: `promise-displaces-follow`. | [stock-clients-wait-a-minute](bugs/stock-clients-wait-a-minute.md) |
| P26 | A stall of 2 s moves no leader | held | Audit, for pauses. Cases: `frozen-machine-loses-leaders`. |  |
| P27 | A noisy cluster does nothing | **broken** | **By older runs only.** At `4cce615` `busy-partition-never-catches-up` failed, and its bug is still open. The promise held in the audit, before its first fault. Expected to fail, but held in this run: `busy-partition-never-catches-up`. Cases that hold: `far-zone`, `never-catches-up`, `rare-hiccups`, `slower-disk-carousel`, `batch-outlasts-link`. | [busy-partition-never-catches-up](bugs/busy-partition-never-catches-up.md) |
| P28 | A retriable Kafka error within 5 s | **broken** | Fails: `stuck-leader-gives-no-error`. The promise held in the audit. Cases that hold: `hangs-up-without-controller`. | [stuck-thread-cannot-refuse](bugs/stuck-thread-cannot-refuse.md) |
| P29 | Without a controller, a whole in-sync set goes on | held | Cases: `proposed-without-controller`, `writes-need-controller`. | [proposed-without-controller](bugs/proposed-without-controller.md) |
| P30 | A broker that its peers cannot reach | held | Storm and audit. Cases: `large-packets-lost`, `tcp-blocked`, `moving-leader-stays`, `idle-leader-stays`, `one-link-of-three-needed`. |  |
| P31 | A broker that gets no work done | **broken** | Fails: `stuck-leader-gives-no-error`. The refusal is what fails. Writes did resume in the storm and the audit. Cases that hold: `hung-segments`, `crawling-disk`, `hung-voter-of-bare-majority`, `hung-leader-without-udp`, `crawling-leader-without-udp`, `stuck-thread-keeps-its-clients`. | [demoted-leader-keeps-it](bugs/demoted-leader-keeps-it.md), [slow-voters-demote-nobody](bugs/slow-voters-demote-nobody.md), [sometimes-in-time](bugs/sometimes-in-time.md), [stuck-thread-cannot-refuse](bugs/stuck-thread-cannot-refuse.md), [slow-and-lossy-leader](bugs/slow-and-lossy-leader.md), [starved-failover-is-late](bugs/starved-failover-is-late.md) |
| P32 | A demotion costs no last copy, and ends | held | The storm healed after each slow disk. Cases: `demoted-while-moving`. |  |
| P33 | A cut-off broker closes and refuses | held | Cases: `cut-off-broker-says-so`. |  |
| P34 | A restart beside a voter that is down | held | For a clean stop on its own disk. Cases: `restart-while-one-is-dead`. | [anchors-outlast-a-return](bugs/anchors-outlast-a-return.md) |
| P35 | Voters are spread and replaced | held | On nine brokers. Cases: `voters-and-copies-keep-to-racks`. |  |
| P36 | No broker dies or hangs by itself | held | No broker ended by itself under load, and SIGTERM took under 5 s in the squall. Cases: `drained-broker-rejoins`, `deletion-on-full-disk-hangs`, `reset-handshake`, `blocked-log`, `few-files`. |  |
| P37 | An old or empty disk catches up first | **broken** | Fails: `two-snapshots-outvote`. A confirmed setting is also lost as under P19. With one such disk at a time it held in the storm, the audit and the squall. Cases that hold: `overwritten-voters-outvote`, `old-voters-ignore-a-witness`, `backup-from-before-a-take-over`. | [lone-voter-forks](bugs/lone-voter-forks.md), [metadata-goes-back](bugs/metadata-goes-back.md), [reverted-machine-stays-trusted](bugs/reverted-machine-stays-trusted.md), [two-old-disks-outvote](bugs/two-old-disks-outvote.md) |
| P38 | Empty disks never outvote | held | Cases: `two-empty-disks`, `old-voters-come-back`, `lagging-voter-leads-empty-ones`, `restored-voters-outvote`. | [old-voters-come-back](bugs/old-voters-come-back.md) |
| P39 | It waits where too few can vouch | **broken** | Fails: `locked-status-after-blackout`. In a locked cluster without a controller, only `admin` can learn for whom it waits. Cases that hold: `force-understates-loss`, `force-understates-new-disk`, `force-acts-on-old-risk`, `single-copy-unmounted`, `lone-voter-passes-damage`, `runbook-single-copy-gone`. | [locked-status-after-blackout](bugs/locked-status-after-blackout.md) |
| P40 | Damage is found and mended | held | Audit with flipped bits, and the storm's read errors. No run restarted a broker more often than its scrub takes. Cases: `busy-log-starves-scrub`, `restart-forgets-damage`, `two-flipped-bits`, `file-system-reports-corruption`, `unreadable-checkpoint-copy`, `runbook-damage-everywhere`, `runbook-unreadable-bytes-zeroed`, `damage-outlives-its-record`, `start-over-drops-the-sound-copies`. | [lost-record-strands-new-copies](bugs/lost-record-strands-new-copies.md) |
| P41 | Records are set aside first | held | Cases: `damage-destroys-the-rest`, `set-aside-stops-at-damage`. |  |
| P42 | A loss is never called healthy | **broken** | Fails: `every-disk-goes-back`. Cases that hold: `refused-bytes-expire-records`, `last-decision-goes-unseen`, `damage-called-healthy`, `missing-journal`, `last-write-damaged`, `killed-in-recovery`, `lost-decisions-raise-the-alarm`. | [rollback-unseen](bugs/rollback-unseen.md) |
| P43 | A log is deleted only on a record | held | Only for a removed replica. Cases: `removed-copy-waits-for-a-leader`. |  |
| P44 | No start on the wrong folder | held | Cases: `missing-metadata`, `one-logs-folder-for-two`, `twin-unseats-live-broker`. |  |
| P45 | A disk can be mounted late | held | Cases: `late-mount`, `single-copy-unmounted`. |  |
| P46 | A full broker steps aside and returns | held | Audit. Not what status shows. Cases: `move-to-full-disk`. |  |
| P47 | A full cluster can be emptied | held | Audit, for retention, and only on ext4. The case `deletion-on-full-disk-hangs` allows 10 s without an answer, and held once before its bug was fixed. Cases: `deletion-on-full-disk-hangs`, `full-then-retention`. | [full-cluster-stays-full](bugs/full-cluster-stays-full.md) |
| P48 | Another format is refused untouched | held | Only by one case. This check did not run `cases/versions`. Cases: `runbook-other-formats`. |  |
| P49 | Retention removes only what it is told to | **broken** | Fails: `leap-into-a-dispute`. At `5be5a9b`, with all clocks 20 days ahead from the founding, new records were deleted too, and that bug is still open. The promise held in the storm and the audit. Cases that hold: `refused-bytes-expire-records`, `all-clocks-ahead`, `leap-back-is-believed-later`, `restart-ends-doubt-of-leap-back`, `stale-retention`, `old-timestamp`, `undated-beside-old`, `restart-ends-doubt-of-leap-forward`, `dispute-and-restart-end-doubt-of-leap`, `clocks-reset-apart`, `old-delete-records`. | [clocks-wrong-together](bugs/clocks-wrong-together.md) |
| P50 | Compaction keeps each key's last record | held | Storm and audit. Cases: `stale-compaction`, `cut-copy-keeps-its-holes`, `rebuilt-copy-keeps-its-holes`. | [cut-copy-keeps-its-holes](bugs/cut-copy-keeps-its-holes.md) |
| P51 | No single clock deletes early | held | Cases: `follower-clock`, `leader-clock`, `future-timestamp`, `one-machines-clock`. |  |
| P52 | What has expired does go | held | Cases: `retention-starves-compaction`, `compact-and-delete`, `future-timestamp`, `moves-keep-old-records`. |  |
| P53 | What was deleted stays deleted | held | Storm. Cases: `deleted-key`, `policy-change`, `floor-in-a-gap`. | [two-old-disks-outvote](bugs/two-old-disks-outvote.md) |
| P54 | A topic that is made again starts empty | held | Storm. Cases: `recreated-topic`, `offset-of-old-topic`, `runbook-name-is-held`. |  |
| P55 | Committed offsets stay | **broken** | Fails: `late-reset-after-the-application-resumed`, `late-reset-after-a-deletion`. A late commit also undoes a later one as under P16. The storm and the audit did not meet that. Cases that hold: `commit-arrives-late`, `abandoned-commit`, `reset-refused-in-a-well-cluster`, `reset-refused-after-a-restart`, `late-reset-after-anothers-commit`, `given-up-group-deletion`, `given-up-offset-deletion`. | [abandoned-commit](bugs/abandoned-commit.md) |
| P56 | A group outlives its coordinator | **broken** | Fails: `librdkafka-rereads`. In the storm and the audit nothing was skipped, and in the squall no old generation committed. Those runs do not count records that are read twice. Cases that hold: `unheard-partition-stays-taken`, `pattern-then-acl`, `hidden-topic-expels`. | [librdkafka-rereads](bugs/librdkafka-rereads.md) |
| P57 | When offsets expire | held | Cases: `offsets-expire-when-told`. |  |
| P58 | The offsets' topic has three copies | held | Cases: `offsets-gain-copies`. |  |
| P59 | Stock clients work | **broken** | Fails: `librdkafka-deadlock`, `other-clients-wait`, `restore-strands-consumers`, `recreated-topic-strands-consumers`. In audit 980301 a librdkafka consumer hung. The runs under load have only librdkafka and the Java client, with no comparison to Kafka. Cases that hold: `slow-java-consumer-starves`, `empty-last-batch`, `pattern-dialect`, `lone-leader-stalls-java-consumer`, `lone-successor-stalls-java-consumer`, `unreadable-batches`, `static-member-stays`, `greatest-time-gone`, `stranded-consumer-strands-the-next`, `clean-stop-lists-no-brokers`, `stop-all-strands-clients`, `empty-last-batch-rewinds-kafka-go`. | [librdkafka-deadlock](bugs/librdkafka-deadlock.md), [other-clients-wait](bugs/other-clients-wait.md), [restore-strands-consumers](bugs/restore-strands-consumers.md) |
| P60 | A request beyond a limit harms nothing | held | Cases: `long-name`, `many-batches-of-one-producer`. |  |
| P61 | Quotas | held | Cases: `quota-evaded`, `quota-of-another`. |  |
| P62 | Overload refuses nothing | held | Only one overload. The starved audits of `d6bdc8e` had faults too, and count against P15. Cases: `overload-refuses-nothing`. | [flood-refuses-writes](bugs/flood-refuses-writes.md) |
| P63 | One cluster is founded, and seeds rejoin | **broken** | Fails: `members-learn-the-name-late`. Every run under load founded one cluster. Cases that hold: `seed-is-replaced`, `joins-another-cluster`, `seed-name-is-gone`, `own-name-is-loopback`, `restart-without-names`, `wiped-seed-has-a-shorter-list`. | [seed-is-replaced](bugs/seed-is-replaced.md), [wiped-seeds-found-again](bugs/wiped-seeds-found-again.md) |
| P64 | A cluster returns at other addresses | held | Cases: `stale-names`, `pair-swaps-addresses`. |  |
| P65 | Copies go to different racks | held | Cases: `voters-and-copies-keep-to-racks`, `runbook-rack-replaced`, `cancel-keeps-a-copy`. |  |
| P66 | A dead broker's copies are rebuilt | held | Cases: `rebuild-fills-all`, `pauses-put-off-the-rebuild`. | [lost-record-strands-new-copies](bugs/lost-record-strands-new-copies.md) |
| P67 | A new broker gets its share | held | Cases: `voters-and-copies-keep-to-racks`. |  |
| P68 | Draining | **broken** | Fails: `drained-broker-reboots`. The promise held in the storm, for drains and their cancelling. Cases that hold: `drained-broker-rejoins`, `forgotten-broker-ends-as-drained`, `drained-too-soon`, `drain-waits-for-ever`, `runbook-seed-drained`, `runbook-drained-to-one`. | [drained-broker-rejoins](bugs/drained-broker-rejoins.md) |
| P69 | A lost rack can be replaced | held | Cases: `runbook-rack-replaced`. |  |
| P70 | A light load moves nothing | held | Audit, for leaders before its first fault. Squall, for one partition that was assigned by hand, under a light load. | [placement-leaves-a-gap](bugs/placement-leaves-a-gap.md) |
| P71 | A rolling restart keeps writes going | held | The storm's drill `rolling_restart`, with one binary. Under a heavy load the wait for Healthy may take minutes, which counts against P27. | [busy-partition-never-catches-up](bugs/busy-partition-never-catches-up.md) |
| P72 | `--take-over` | held | The storm's drill `take_over`, on three and six brokers. On five it failed at `d6bdc8e`, for a reason that we take to be the drill's, and that was not run again. Cases: `take-over-forgets`, `survivor-is-not-asked`, `old-replica-after-take-over`, `lone-take-over`, `runbook-two-empty-disks`. |  |
| P73 | `shoal force-leader` | held | The storm's two drills. Cases: `force-understates-loss`, `force-understates-new-disk`, `force-acts-on-old-risk`, `force-stops-halfway`, `force-takes-the-shorter`, `old-start-after-force`, `start-over-needs-half-the-disk`. |  |
| P74 | The runbook's steps for lost metadata | held | Cases: `pinned-id-dead-end`, `set-aside-stops-at-damage`, `runbook-voters-restored`, `runbook-metadata-gone`, `runbook-folders-moved`. | [two-histories-one-epoch](bugs/two-histories-one-epoch.md) |
| P75 | What `shoal status` says | **broken** | Fails: `locked-status-after-blackout`. In a locked cluster without a controller, the command exits with 1 and not 4 for every user but `admin`. The promise held in the storm, for brokers that are cut off or dead and for outages of over 15 s. The case `needed-follower-yet-healthy` allows a wrong Healthy for the first 16 s. Cases that hold: `expired-certificate-yet-healthy`, `shared-advertise-yet-healthy`, `advertised-http-port-yet-healthy`, `restart-forgets-damage`, `needed-follower-yet-healthy`, `healthy-from-the-past`, `shut-out-yet-healthy`, `removed-file-raises-alarm`, `very-old-backup`. | [false-loss-alarms](bugs/false-loss-alarms.md), [slow-and-lossy-leader](bugs/slow-and-lossy-leader.md), [locked-status-after-blackout](bugs/locked-status-after-blackout.md) |
| P76 | `/readyz` and `/livez` | **broken** | In audit 980601 a healthy broker was not ready for about 2 s, while another was only slow. No answer of 200 was found wrong. Cases that hold: `woken-broker-says-ready`, `woken-broker-believes-old-word`, `cut-off-broker-says-so`, `hung-thread-is-not-live`. | [slow-broker-fails-readiness](bugs/slow-broker-fails-readiness.md) |
| P77 | Alerts and events | held | Eleven of the 24 alerts, in a real Prometheus and without their waits. Not the events. Cases: `alerts-fire-on-their-faults`. |  |
| P78 | `shoal produce` and `shoal consume` | held | Squall, under faults. Cases: `short-lines-too-large`, `long-key-refused`, `consume-skips-partitions`, `consume-stale-end`, `follow-after-grow`, `follow-new-partition`, `follow-recreated`, `json-mangles-bytes`, `consume-misses-growth`. |  |
| P79 | Set-aside records can be written again | held | Cases: `runbook-metadata-gone`. |  |
| P80 | `shoal up`, `demo` and `bench` | held | That they run and keep the data, and not that they would notice a loss. Cases: `up-keeps-its-data`. |  |
| P81 | Floating addresses | **broken** | Fails: `unlisted-client-waits`. Cases that hold: `routers-address`, `interface-made-anew`. | [broken-hook-stops-brokers](bugs/broken-hook-stops-brokers.md), [other-clients-wait](bugs/other-clients-wait.md), [unlisted-client-waits](bugs/unlisted-client-waits.md) |
| P82 | What a proxy is told | held | Cases: `cut-off-broker-says-so`, `proxy-needs-dns`. |  |
| P83 | The cluster secret | held | Another secret, none, and a replay. Cases: `peers-need-the-secret`. | [guessing-not-slowed](bugs/guessing-not-slowed.md) |
| P84 | TLS | held | Squall. No run had somebody in the middle. Cases: `dashboard-keeps-old-authority`, `http-certificate-is-late`, `certificates-are-demanded`. |  |
| P85 | Logins | held | Storm with `--locked` and squall, by SCRAM. Cases: `quick-guessing`, `plain-lock-out`, `right-password-after-blackout`. | [guessing-not-slowed](bugs/guessing-not-slowed.md) |
| P86 | ACLs | held | Storm with `--locked`, for writes, fetches and grants. Cases: `revoked-admin`, `revoked-fetch`. | [cut-off-broker-keeps-acls](bugs/cut-off-broker-keeps-acls.md) |
| P87 | Secrets | **broken** | Fails: `old-password-behind-a-cut`. The promise held in the storm with `--locked`, and in the squall for the logs. The hooks were not checked. Cases that hold: `old-password-stays`, `passwords-are-in-no-file`. | [cut-off-broker-keeps-acls](bugs/cut-off-broker-keeps-acls.md) |
| P88 | The HTTP port | held | Only the dashboard's logins. Cases: `deleted-onlooker`, `crowded-dashboard`. |  |
| P89 | No client stops a broker | **broken** | Fails: `newcomer-waits-behind-a-flood`. Storm 970601 failed beside a hostile client, as two storms of `4cce615` did. Storm 970301, which has no logins, passed. Cases that hold: `nobody-demotes`, `forged-producers`, `nobody-freezes`, `stranger-stalls`, `stranger-demotes`, `nobody-fences`, `reader-demotes`, `nobody-locks-out`, `crowd-lock-out`, `free-answers`, `costly-chain`, `idle-http`, `compaction-blocks-other-topics`, `colliding-producer-ids`, `peer-flood-replaces-controller`. | [forged-producers](bugs/forged-producers.md), [many-users-stop-writes](bugs/many-users-stop-writes.md), [nobody-locks-out](bugs/nobody-locks-out.md), [peer-flood-replaces-controller](bugs/peer-flood-replaces-controller.md), [shared-limits-used-up](bugs/shared-limits-used-up.md), [newcomer-waits-behind-a-flood](bugs/newcomer-waits-behind-a-flood.md) |
| P90 | Memory is bounded | held | Only these attacks. Cases: `pinned-requests`, `pinned-answers`, `compaction-of-large-keys`. | [bounds-can-be-passed](bugs/bounds-can-be-passed.md) |

## Earlier runs

All ran on one machine with 32 cores, beside builds and other tests. This page, as it stood at `4764f56`, says more of those at `4cce615` and `5be5a9b`.

### At `4cce615`

An independent check found that 64 promises held and 26 were broken. The load average was about 185 in the median and 484 at most. No run under load lost or moved an acknowledged record, or stored one twice.

| Tool | Seed | Brokers | Minutes | Writes acknowledged | Result |
|---|--:|--:|--:|--:|---|
| storm | 940301 | 3 | 15 | 354,086 | Passed |
| storm, `--locked` | 940601 | 6 | 15 | 355,668 | **Failed:** [beside a hostile client](bugs/newcomer-waits-behind-a-flood.md), probes got no write in for up to 4.0 s |
| audit, `--rot` | 950301 | 3 | 15 | 744,435 | **Failed:** 2 of 6,226 fetches of acknowledged records [came back empty](bugs/lease-uses-up-the-wait-for-the-disk.md) |
| audit | 950601 | 6 | 15 | 740,407 | **Failed:** 4 of 497 answers of `/readyz` were 503 [beside a slow broker](bugs/slow-broker-fails-readiness.md) |
| squall | 960601 | 6 | 15 | 122,041 | Passed |
| squall | 960301 | 3 | 15 | 170,476 | Passed |
| storm, `--locked` | 910612 | 6 | 15 | 341,494 | **Failed:** [beside a hostile client](bugs/newcomer-waits-behind-a-flood.md), probes got no write in for up to 2.4 s |
| storm, 10 melees | 940602 | 6 | 1 | 164,199 | Passed |

Of its 267 cases, 248 held and 16 failed as expected. Three reached no verdict, and held when they were run again, two of them with a mended set-up.
Other independent checks of that commit found further bugs, which [the journal](bugs/README.md) has. Some of those lost acknowledged records, [after an override](bugs/cut-copy-keeps-its-holes.md) or [a restore](bugs/two-histories-one-epoch.md).

### At `5be5a9b`

An independent check found that 65 promises held and 25 were broken. Many cases did not run on that commit. The load average was about 60 in the median and 285 at most. No run under load lost or moved an acknowledged record, or stored one twice. Several cases did.

| Tool | Seed | Brokers | Minutes | Writes acknowledged | Result |
|---|--:|--:|--:|--:|---|
| storm | 910311 | 3 | 15 | 413,112 | Passed |
| storm, `--locked` | 910612 | 6 | 15 | 436,189 | **Failed:** in one census of 36, the brokers differed on replicas of `__consumer_offsets` |
| audit, `--rot` | 920312 | 3 | 15 | 759,679 | Passed |
| audit | 920612 | 6 | 15 | 749,642 | **Failed:** one write that had waited for 2.8 s was told of too few replicas, while two were in sync |
| squall | 930612 | 6 | 15 | 178,658 | Passed |

The first failure is [put down to the census](bugs/census-disagrees.md), as far as can be told without its history. The second was [the broker's](bugs/overdue-write-blames-replicas.md).

### At `d6bdc8e`

The check of the promises found that 54 held and 36 were broken. Its load average was about 160 in the median, and 407 at most. No run under load lost or moved an acknowledged record, or stored one twice. Several cases did.

| Tool | Seed | Brokers | Minutes | Writes acknowledged | Result |
|---|--:|--:|--:|--:|---|
| storm | 910301 | 3 | 15 | 271,846 | Passed, though starved |
| storm, `--locked` | 910601 | 6 | 15 | 288,796 | **Failed:** starved. Two partitions took no write for over 2 s beside a hostile client |
| audit, `--rot` | 920301 | 3 | 15 | 727,185 | **Failed:** starved. Six checks broke |
| audit | 920601 | 6 | 15 | 734,033 | **Failed:** starved. Six checks broke |
| audit, `--rot` | 920302 | 3 | 15 | 755,120 | Passed |
| audit | 920602 | 6 | 15 | 747,035 | **Failed:** one answer of `/readyz` was 503 [beside a slow broker](bugs/slow-broker-fails-readiness.md) |
| storm, `--locked`, 10 melees and two other drills | 910502 | 5 | 3 | 232,962 | **Failed:** a confirmed setting was gone after a take-over |
| storm, `--locked` | 910602 | 6 | 15 | 354,411 | Passed |
| squall | 930301 | 3 | 15 | 189,336 | **Failed:** `shoal group list` twice left groups out |
| squall, with a single copy | 930601 | 6 | 15 | 152,364 | **Failed:** the same once, and a deposed leader gave too late an end of its epoch |
| squall | 930602 | 6 | 15 | 152,703 | **Failed:** the same list once, and two changes that were given up undid later ones |

The four runs marked as starved had one share of the processors among them. In the two audits 49,771 writes of the flood timed out after two minutes, ten fetches of acknowledged records came back empty, 63 answers of `/readyz` were 503, and one refusal took 5.1 s.
The setting of seed 910502 was known to a survivor that had lost its vote and was then restarted. We infer that only the lost voters had it on disk, which P72 allows. Seed 930601 also raised three alarms, which the guarantees demand and its check wrongly forbade.
Of that commit's 205 cases, 199 held and six failed as expected. Of 16 new cases 13 failed, and of 26 that other checks wrote, 25 failed. This page, as it stood at `5be5a9b`, says more of each.

Three more independent checks tested `d6bdc8e`: one the core, one the clients and one the operator's tools. The check of the core ran 13 seeds for about 100 minutes, with 9.9 million acknowledged records and a checker of its own, and its random runs lost none.
Together with the check of the promises they found the bugs whose entries in [the journal](bugs/README.md) name them, one of which [did lose records](bugs/refused-bytes-expire-records.md).

### Before that

Most runs lasted 15 minutes. This page, as it stood at `d6bdc8e`, has each with its seed.

| Commits | Storms and audits | Failed | Verdicts | What the failed runs showed |
|---|--:|--:|---|---|
| `8a10c17` to `26eda01` | 16 | 7 | At `5f19665`, 65 held, 6 were broken and 19 not checked. | [Closed connections](bugs/hangs-up-without-controller.md) in place of errors, a slow broker that was not ready, and checks without cases. |
| `51b49a6` to `36d4e0e` | 20 | 11, and one was void | At `0272723`, 70 held, 19 were broken and one not checked. | [Acknowledged records were lost](bugs/live-copy-is-not-asked.md) in seeds 610605 and 610622, the second twice. [Right passwords were called wrong](bugs/right-password-called-wrong.md), and one partition took [no write for 19 s](bugs/slow-and-lossy-leader.md). |
| `eaaf552` to `d8360cb` | 26 | 10 | At `4dfaef2`, 82 held and 8 were broken. | [False alarms](bugs/false-loss-alarms.md), wrong answers of `/readyz`, and 34.5 s without a write while all disks were slow. The starved audit 720301 [stored 72 records twice](bugs/new-epoch-stores-twice.md). |
| `7c0a39f4`, not by an independent check | 4 | 1 | P16 and P55 were broken too. | In seed 810301 [committed offsets went back](bugs/abandoned-commit.md). |

In `scale/rack`, 34 of 102 brokers lose power under load. No write failed or was lost in any of its runs, apart from one that was void.

| Commit | The machine | New leaders after | Longest wait of a write | Result |
|---|---|--:|--:|---|
| `eaaf552` | Beside other work | 0.58 s | 2.0 s | Passed |
| `4dfaef2` | A load average of 188 | 1.13 s | 12.2 s | Passed |
| `d8360cb` | Every core busy | 3.6 s | 24.8 s | **Failed** |
| `eaaf552` | A load average of 359 | 15.9 s | 63 s | **Failed** |
| `7c0a39f4` | Quiet | 0.28 s | 1.4 s | Passed |

Before the runs below, `cases/versions` last passed at `4dfaef2`. From a fresh clone, the README's `demo` last passed at `0b536c85`, and its `cargo xtask test` failed at `eaaf552`, in six tests with limits of time, at a load average of up to 518.

## After that check

The independent check did not run `scale/rack`, `cases/versions` or the README's commands. Runs of those, and changes that came after `4764f56`, belong here, and the verdicts above do not cover them.

The brokers have changed since, in one function: `e9dfa46` has a fix for [stale-proof-after-a-freeze](bugs/stale-proof-after-a-freeze.md), and `f400884` for [a sibling](bugs/closed-socket-repeats-its-acknowledgement.md). Both cases hold at `f400884`.
No storm or audit has run on that code, and the following runs were not independent.

| What | Commit | Result |
|---|---|---|
| `scale/rack`, at a load average of about 45 | `f400884` | Passed. 34 of 102 brokers lost power, new leaders came after 0.29 s, and the longest wait was 1.28 s. None of 539,048 writes failed or was lost. |
| `cases/versions`, from `eaaf552` and from `51b49a6` | `e9dfa46` | All three stories held for each. |
| `shoal demo`, not from a fresh clone | `f400884` | Passed, with 161,436 writes. |
| The 145 original cases | `e117f71` | All held. |

## The audit at `c366795`

The last long pass was at commit **`c366795`**: four runs
of 30 minutes, each made once.

| Where | Seed | Faults | Records acknowledged | A second, median | Longest wait |
|---|--:|--:|--:|--:|--:|
| 9 brokers, a virtual machine each | 201 | 172 | 161,854,003 | 41,000 | 3.6 s |
| 6 brokers, one machine | 202 | 172 | 150,252,342 | 41,000 | 5.1 s |
| 3 brokers, one machine, `--flood 80000` | 203 | 184 | 198,781,737 | 81,000 | 4.9 s |
| 6 brokers, one machine, `--rot` | 204 | 170 | 179,359,374 | 41,000 | 8.0 s |

The one machine was virtual too, with eight cores. The wait is the longest that a partition took no write where the audit
demands one within 15 s. The 8.0 s were damage found while another replica was down, and lasted until that one returned.

Of the 690 million records, 684 million are the heavy load. It came in batches of one record and of 10 to 170 KB, surged to
several times its median, and was read twice. The other 6 million are noted one by one, with their times, and read again at the
end. In 127 seconds some broker's data thread had work for over 90% of the time.

| Fault | Times | Fault | Times |
|---|--:|---|--:|
| Power cut, of a broker or a rack | 104 | Cut, from all brokers or from everyone | 38 |
| Power cut, every machine | 49 | Cut, one way | 37 |
| Crash | 95 | Cut, from some brokers, one way or both | 27 |
| SIGTERM | 39 | Delay | 19 |
| Pause | 97 | Old disk | 31 |
| Starved of CPU | 45 | Empty disk | 19 |
| Wall clock jump | 22 | Full disk | 39 |
| Flipped bits | 23 | Hung disk | 14 |

Of these 698, 158 were aimed at a partition's leader, 141 at the controller, 73 at its rack and 92 at any rack.

| Promise | Verdict | Cases |
|---|---|---|
| 1. An acknowledged write stays at its offset | Held | 690 million records |
| 1. One copy acknowledges nothing | Held | 4,600 writes |
| 1. Retention and compaction remove only what they are told to | Held | the heavy load, and 68,664 keys |
| 2. Offsets are dense and only grow, and what was read stays | Held | 690 million records |
| 2. An idempotent producer's records are stored once and in order | Held | 687 million records |
| 2. A stale leader gives no old latest offset, and resets no consumer | Held | 122,822 answers and 165,230 fetches |
| 3. One leader an epoch | Held | 127,397 epochs |
| 3. A stale leader refuses, and acknowledges nothing once its successor has | Held | 71,290 refusals |
| 4. Creations and leader changes have one order | Held | 34,657 views and 501 creations |
| 4. Writes resume within 15 s | Held | 120 stretches longer than that, in 12 partitions each |
| 4. Dead leaders are replaced within 15 s, and a lone replica serves reads | Held; not tested with 3 brokers | 588 views and 244 fetches |
| 4. Otherwise a retriable refusal or a closed connection, within 5 s | Held | 171,848 requests |
| 5. A restarted broker, whatever its disk, gives no answer from the past | Held; its votes are seen only by their effects | 665 starts |
| 5. Damage is never served | Held | 38 reports of damage |
| No idempotent write fails | Held | 687 million records |
| A stall of 2 s moves no leader | Held | 1,188 leaderships |
| Committed offsets stay | Held | 104,655 reads |
| No broker dies by itself | Held | 665 starts |

One librdkafka consumer stopped, with the sign of [its known deadlock](../docs/guides/clients.md#a-deadlock-in-librdkafka), and was replaced.

**Not covered:** more than nine brokers, the 15 s while two racks are harmed, writes without a controller and
`writes.need.controller`, retention by time, tombstones, draining and rebuilding, the overrides, and security.

A [shorter pass](independent-check.md#the-pass-after-the-work-on-deletion-room-and-calm) at `84f7ae4` and `0f9a7c1` had 37 minutes, 159 faults and
172 million records on one shared machine, and found no violation. Two of its three runs also checked retention by time while it is changed, reads on full
disks, a slow broker's `/readyz`, and that a well cluster moves no leader.

# At `a6a1108`

## What the audit could not see

Each of these lies was planted in a real record, and all 28 checks of a6a1108 let it through. The audit has since been given a check for each.

| Lie | Promise |
|---|---|
| Every direct fetch of an acknowledged record past offset 0 comes back empty, or every fetch skips a thousand records. | P2, P9 |
| Writes are acknowledged while Metadata shows the leader alone in sync. | P1 |
| Brokers disagree about a partition's replicas and in-sync set within one epoch. | P19 |
| The group's member skips every other poll, or gets nothing at all. | P56 |
| No offset commit and no creation of a topic ever succeeds. A check without cases is "not put to the test", and the run passes. | P20, P55 |
| Every refusal of a write is a closed connection, and not a Kafka error. | P28 |
| The compacted topic has every record twice. | P9, P50 |

The 15 s are timed for only about half of a run, since each new fault starts the clock again and harm in two racks is excused.
The audit has no operator, no logins, no single copies, no tombstones and no retention by time, and it reads only leaders.

## What the documents admit

Each row is a limit, a warning or a known fault that amounts to (A) lost data, (B) a wrong answer, (C) a crash or hang, (D) a security hole, or
(E) a weaker promise than the requirements make. A warning is not a fix. **Late** marks what was written down after a run had shown it, with the commit.

| Name | | What is admitted | Against | Where |
|---|---|---|---|---|
| `journal-damage-drops-the-rest` | A | Damage in the write-ahead log loses everything that follows it there, and recovery erases those frames. | P7, P41 | G, No silent loss; journal/storage-recovery.md |
| `last-frame-dropped-silently` | A | Damage to the last frame looks like a torn write, and is dropped with no alarm. | P7, P42 | journal/storage-recovery.md, Limits |
| `lost-segments-unreadable` | A | If both checkpoints are damaged, the store starts empty, its segments are renamed `.lost`, and no tool reads them. | P7, P41 | G, No silent loss |
| `unseen-damage-is-a-second-disk` | A | Damage can lie unseen for a day or more, and uses up the one forgetful disk that is allowed. The simulator then lets no other disk forget; "a real cluster has no such protection". | P2, P37 | G 5; journal/simulator.md, Not covered |
| `last-second-cut-without-alarm` | A | With two old disks, the last second's acknowledged records are cut as `.unconfirmed`, with no alarm. | P42 | G, No silent loss |
| `rollback-unseen` | A | If every copy is rolled back, or the only broker that remembers stays away, there is no alarm. | P42 | G, No silent loss |
| `single-copy-starts-again` | A, B | A topic with one copy does not wait for an unmounted disk, and gives out offsets from 0 again. Mounting the disk then hides what was written meanwhile. | P9, P10, P37 | G, No silent loss; Ops, Not mounted |
| `metadata-goes-back` | A, B, D | If several voters forget, the metadata may go back or split in two. Settings, users and ACLs go back with no alarm, and producer ids may be given out twice. **Late:** bc34ca2. | P19, P20, P37 | G, No silent loss; journal/blank-disks.md |
| `overrides-end-the-promises` | A, E | After `force-leader` or `--take-over`, "the promises are off", with no end given. | P7, P72 | G 5 |
| `clocks-wrong-together` | A | A majority of clocks that are wrong in the same way is believed, and deletes early. So does a cluster of one that started with a wrong clock and then grew. | P49 | G, What is deleted |
| `move-ends-below-minimum` | E | A move completes once two of its new replicas are in sync, whatever `min.insync.replicas` says. "We saw that by reading, and left it." | P5 | journal/needless-stops.md |
| `lone-replica-hides-the-tail` | E | A replica left alone does not serve the last 25 ms of acknowledged writes. | P2, P6 | G 1; journal/scripted-failures.md |
| `restarted-lone-leader-hides-more` | E | A lone leader that has restarted hides about a second of acknowledged records, and gives no latest offset. **Late:** d9bf82f. | P2, P6 | G 1; Ops, Nobody can vouch |
| `refused-write-takes-effect` | E | A write or an offset commit that was refused may still be stored and read, also below `min.insync.replicas`. Kafka does the same. | P18 | G 1, 3; Compat, APIs |
| `evicted-retry-stored-twice` | B | After an eviction a retry fails with an error that cannot be retried, and the client may then store other batches twice. So may one that gives a retry new timestamps. | P12, P15 | G 2; journal/producer-budget.md, Limits |
| `forged-flood-locks-a-partition` | D | One who may write can keep new producers out of a partition for an hour, or two days with LogAppendTime, and status does not show it. **Late:** bc34ca2. | P15, P75, P89 | G 2; journal/producer-budget.md |
| `new-epoch-stores-twice` | B | A client that takes a new epoch, as after a time-out, can store records twice. For the fix of the case that the audit found, "the evidence that it works is thin". | P12 | journal/independent-check.md |
| `expired-records-return` | B | After a change of leader, records that had expired can be read again, so the earliest offset goes back. | P9, P53 | G, What is deleted |
| `compacted-value-returns` | B | A new leader may serve a value that the last had removed, and a consumer can miss its tombstone if the leader changes once more. | P53 | G, What is deleted |
| `deleted-value-never-compacted` | E | Nothing bounds how long a deleted value stays. | P52 | G, What is deleted |
| `appends-overwrite-each-other` | B | Two appends to one list config at once can both succeed, and one is lost. | P20 | Compat, IncrementalAlterConfigs |
| `deleted-acls-misreported` | B | DeleteAcls lists those that the broker asked knew of, and not those that were deleted. | P16 | Compat, DeleteAcls |
| `pattern-share-unread` | B | A member that subscribes by pattern is given topics that it may not describe, and nobody reads its share. | P56 | Sec, What is not there |
| `false-loss-alarms` | B | An alarm may be false: for an empty single copy, or a replica that was away through more than eight elections. | P75 | G, No silent loss |
| `status-misjudges-damage` | B | `shoal status` cannot tell a damaged copy from one that is catching up, and says that writes may be refused. | P75 | G 5 |
| `damaged-copy-cannot-lead` | E | A damaged copy is mended only once two others are in sync, and cannot lead until then. **Late:** 69fab00, after a run that 8 s more would have failed. | P23, P40 | G 5; journal/independent-check.md |
| `crash-beside-a-silent-voter` | E | If one voter of three is silent and another crashes and returns, there is no controller although a majority is reachable. The fixed design lets promise 5 win here. | P23 | README, promise 4; G 4 |
| `two-clean-stops` | E | Beside a silent voter, two clean stops at once, or one on a slow disk, leave no controller. **Late:** 13b300b. | P23, P34 | G 4, Restarting a voter |
| `anchors-window` | E | A fault within two commits of another, of a voter's return, or during a change of voters, leaves no controller though a majority lives. **Late:** the check `has_majority` was weakened for it. | P23, P34 | G 4; journal/replaced-tests.md |
| `refused-voter-cannot-stand-in` | E | A live voter behind a firewall that refuses connections does not count towards a majority until it is taken back. | P23 | G 4, Restarting a voter |
| `wiped-plus-dead-stops` | E | One wiped disk and one dead broker stop a partition whose third replica has restarted; two empty voters of five wait for all three others. **Late:** bc34ca2. | P23 | G 5 |
| `demoted-leader-keeps-it` | E | A demoted leader keeps a partition whose other replica has restarted, and if it cannot vouch for that one, the partition waits. | P23, P31 | G 4, Up but useless |
| `slow-voters-demote-nobody` | C, E | Unless most voters keep up, nobody is demoted or fenced, and writes wait. Nothing bounds how many are demoted otherwise. | P28, P31 | G 4, Up but useless |
| `stuck-thread-cannot-refuse` | C | A stuck data thread leaves its clients to their own time-outs. | P28 | G 4, Up but useless |
| `sometimes-in-time` | E | A broker that now and then does a job in time is never called useless, and is left to rules that are "an aim and not a promise". One whose metadata is always late goes in and out of demotion. | P31 | G 4 |
| `unreachable-to-clients` | E | A broker that is slow to its clients alone goes unnoticed. | P31, P75 | G 4, Only slow |
| `short-freeze-moves-leaders` | E | A machine that is frozen for 600 ms, or a rack that is dark for 300 ms, loses its leaders. **Late:** the test's lower limit was "given up on purpose". | P26 | Design 5; journal/replaced-tests.md |
| `stock-clients-wait-a-minute` | E | Without floating addresses or a proxy, stock producers wait about a minute for a silent broker. Kafka's do too. | P24 | README; docs/guides/clients.md |
| `broken-hook-stops-brokers` | E | A hook that is broken everywhere keeps out every broker that restarts or is fenced, and without a controller no address moves. | P23, P81 | Stock, When something goes wrong |
| `full-cluster-stays-full` | C | The reserve may not help on btrfs or ZFS, without inodes, or after a burst; `retention.bytes` frees nothing of a partition with one segment. | P47 | journal/full-disks.md, Limits |
| `no-start-without-room` | C | A broker with no data folder and no free byte exits. **Late:** the audit was weakened after two runs had failed on it. | P36 | journal/replaced-tests.md |
| `read-error-stops-the-start` | C | A read error from the journal or a checkpoint stops the start, and no test has one. | P36, P40 | journal/storage-recovery.md; journal/heavy-modes.md |
| `librdkafka-deadlock` | C | A librdkafka consumer can deadlock when a fenced broker leaves Metadata; 33 of 60 did. **Late:** the audit now replaces such a consumer, after a run had failed on it. | P59 | docs/guides/clients.md; journal/independent-check.md |
| `no-controller-unexplained` | C | In one run of 1,000 brokers most had no word of a controller for 25 s. "We did not find the cause." | P23 | docs/performance/scale.md |
| `flood-refuses-writes` | E | Under a flood, producers were refused 2,500 times for too few replicas, "and we have not found why". At the target's load 1.2% of the writes failed. | P15, P62 | journal/fairness.md; docs/performance/scale.md |
| `many-users-stop-writes` | D | Several users together can fill every turn, so that writes fail. **Late:** bc34ca2, after a run without a write for 30 s. | P89 | Sec, Where this ends; journal/parse-pool.md |
| `shared-limits-used-up` | D | One user can use up the fetch sessions, the groups' room, or the admin queue, or stall a broker again and again by making topics. | P89 | Sec, Where this ends |
| `bounds-can-be-passed` | D | The bounds on memory add up to over 1 GB and leave out slack; a new coordinator loads groups past its limit; work left for the poll is charged to nobody. | P90 | Sec; journal/request-costs.md |
| `lying-peer-panics` | C | "A peer that holds the secret and lies can probably still panic a broker." TLS and the login are not fuzzed. | P36 | journal/fuzzing.md, Limits |
| `deleted-user-stays-in` | D | Deleting a user or changing its password does not end its connections, and sessions never expire. Kafka's default is the same. | P85 | Sec, What is not there |
| `cut-off-broker-keeps-acls` | D | A broker that is cut off goes on by ACLs that were taken back. | P86 | Sec, ACLs |
| `guessing-not-slowed` | D | SCRAM guesses are not slowed, users' names can be told by their salts, and an eavesdropper can test guesses of the cluster secret. | P83, P85 | Sec, What is not there |
| `one-open-broker` | D | One broker that is started without `--sasl` lets everyone in, and only warns. | P85, P86 | Sec, A broker's flags |
| `upgrade-never-run` | E | No mixed cluster has been run, and an older broker exits on a record that it does not know. | P48, P71 | Ops, Upgrades |

### Checks that were made weaker and stay so

| Name | The check | Where |
|---|---|---|
| `check-excuses-lost-anchors` | The simulator's `has_majority` excuses a live majority that lacks the anchors. | journal/replaced-tests.md |
| `check-excuses-blank-successor` | `has_successor` no longer counts a blank replica. | journal/replaced-tests.md |
| `check-excuses-evictions` | After a flood the simulated producer gives up on an eviction error, and nothing asks whether it was needed. | journal/replaced-tests.md |
| `check-heals-clocks` | A seed now ends with one wrong clock, where all were wrong, and any two wrong clocks that agree excuse early deletion. | journal/replaced-tests.md |
| `check-accepts-set-aside` | `survivors` takes records that were set aside for records that are served, if only a removed replica held them. | journal/replaced-tests.md |
| `check-drops-lower-limit` | No test demands any more that a machine frozen for 2 s keeps its leaders. | journal/replaced-tests.md |
| `check-narrows-forgetful-voter` | The voters' model assumes less for anchors, after a counter-example. | journal/replaced-tests.md |
| `check-eases-forgotten-topic` | A test with two old and two empty voters now has three old and one empty; two others got `min.insync.replicas=3`. The first was not checked apart from that work. | journal/replaced-tests.md |
| `check-off-while-hook-unwell` | The simulator's 15 s check is off for every broker while any hook is unwell. | sim/src/check/liveness.rs:76; not in the journal |
| `audit-excuses-exit` | The audit excuses an exit at a start on a full disk. | journal/replaced-tests.md |
| `audit-replaces-consumer` | The audit replaces a deadlocked librdkafka consumer, and passes. | journal/replaced-tests.md |
