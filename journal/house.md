# Moving and renaming

**The problem.** A review of `cfeff3c` found that a reader who knows Kafka and Raft had to translate: the glossary had 71 private words,
"journal" meant both the write-ahead log and this folder, and `Seat` meant four things. What ships, what tests and what measures lay side by side, and 323 bug
files buried the decisions.

## What was done

One commit moved files, and one renamed words, with no other branch in flight and no change of behaviour.

| From | To |
|---|---|
| `crates/{sim,model,fuzz}`, `xtask/bugs` | `testing/{sim,model,fuzz,planted}` |
| `audit`, `cases`, `storm`, `scale`, `yardstick` | `lab/` |
| `journal/bug-NAME.md` | `journal/bugs/NAME.md` |
| The crates `view`, `local`, `wire` | `status`, `local-cluster`, `kafka-codec` |

Older entries of this journal keep the old paths and words. This table translates them.

| Was | Is | Was | Is |
|---|---|---|---|
| journal; ticket; receipt | WAL; LSN; commit record | echo | read index |
| duty; standing; motion | broker state; replica state; reassignment role | pulse; checkup | heartbeat; health check |
| errand; warrant | forwarded request; fencing token | lineage | election history |
| mend; leftover; overhang | repair; stray log; uncommitted tail | drought; pressed | write stall; hot |
| office; life; homecoming | active controller; lifecycle; preferred election | promise (of a voter); seating | hard state; membership change |
| lobby; doorway; postmarks | TLS acceptor; peer acceptor; replay window | scales; pan | load model; broker load |

## How

A script renamed the parts of identifiers and the words of comments, by crate, and left string literals alone, so that files on disk, flags, metrics and
messages kept their names. It listed each file in which the new name was already in use, since a clash of two variables would have compiled. There were seven.

The planted bugs are patches without context. Renaming their lines in place would have broken on every line that the formatter then wrapped differently. Each was
instead applied to the old tree, renamed and formatted like the source, and taken again as a difference. 196 changed, and all still applied.

Three mistakes of the script were caught by reading its diff: "no journal entry" in the comments on switches became "no WAL entry", a test rig's network was "repaired", and
the topic `audit/0` in a checker became a path. The last would have made a fault miss its target without failing anything.

## What was not renamed

| Word | The review's choice | Why it stays |
|---|---|---|
| set aside, reserve, damage | quarantine, ballast, corruption | Users know them from files, metrics and messages. |
| stamp | last normal epoch | That is Viewstamped Replication's word, and no plainer to a reader of Kafka or Raft. |
| knock, witness, vouch | TCP probe, failure observer, ISR expansion | They are new ideas. Vouching also ends suspicion of a replica that never left the ISR. |
| stranger | unauthenticated client | It doubles the length of some 250 names, and is plain English. |

The glossary lists 25 words of our own. That is partly a choice of what to list: words that one module keeps to itself, such as *loan*, *basis* and *excuse*, are still
in the code, and are explained where they are defined.

## The glossary before

| Word | |
|---|---|
| run, incarnation | One process of a broker, from its start to its exit. Nothing learnt from one run is believed of the next. |
| cluster version, supplement | What brokers may store and send, until an operator raises it (`controller/src/admin/versions.rs`); and the records at a snapshot's end, which set the fields that its frozen part lacks. |
| image, delta | All the metadata at one index of its log; and where two images differ. |
| health, duty, fitness | A broker's record (`metadata/src/health.rs`); its state there: serving, lagging, slow, demoted (up, but not getting its work done), full, fenced (found dead) or stopped; and the rank that follows, which says what it may be given. |
| lapse, probation, hold-down | Being fenced or demoted; how long the broker must then be well before it serves; and how long it must serve before it gets new work. |
| age, budget | The clock by which those waits outlast a controller (`metadata/src/age.rs`); and what may be spent on reactions that are only for speed (`controller/src/budget.rs`). |
| report, lagging | What a broker finds late, in itself or its peers (`base/src/health.rs`); and the record that one keeps writers waiting. One policy reads all reports (`controller/src/health`). A lagging or demoted broker is *sidelined*: it is in an ISR only where it is needed. |
| standing | A replica's state on record: trusted, suspect (in sync, but restarted or damaged since) or behind. |
| memo | What a machine's memory keeps about a folder, by which a restarted process shows that it has lost nothing, and is the *heir* of the last run (`storage/src/memo.rs`, `quorum/src/store/memo.rs`). |
| awaited, gone | An absent broker that restarted ones wait for; and the operator's word that they need not (`controller/src/absentees.rs`). |
| anchors | The voters that remain while the others are down. Every quorum must include them, so one of them can reboot. |
| absence, excuse | One spell of a voter's silence, as one run of another sees it; and an operator's word that elections need not wait for its end (`quorum/src/consensus/absences.rs`). |
| adopt, site | To go on from folders that are all copies, on an operator's word (`quorum/src/member/adoption.rs`); and the join addresses by which a cluster knows its brokers from copies of them (`quorum/src/site.rs`). |
| vouch | A leader tells the controller that a replica holds every acknowledged write, which makes it trusted. |
| stamp | The last leader epoch whose start a log has reached. It ranks logs when no replica is trusted. |
| pair, pin | How far a follower knows its log to be on its leader's disk too (`replication/src/pair.rs`); and that on record, once the follower leads alone (`replication/src/leader/pairs.rs`). |
| waiver | A replica's word, on its disk, that writes may be acknowledged before it has synced that they are committed. |
| blank | A replica that is in sync on record, but on another disk than was vouched for, or without a stamp. |
| lineage | A partition's elections among restarted replicas, and its removed replicas. It tells a returning broker what it may drop. |
| leftover | The log of a removed replica, until it has been compared with its leader's and is dropped (`replication/src/leftovers.rs`). |
| reign, history | One leader epoch of one run; and a log's table of them, which outlasts its records and shows where two logs part (`storage/src/log/epochs.rs`, `replication/src/leader/matching.rs`). |
| held name | The name of a deleted topic for which some broker may still answer (`metadata/src/deleted_names.rs`). |
| set aside | To copy records that may exist nowhere else into a file, before they leave their log (`replication/src/safekeeping.rs`). |
| damage, patch, mend | Offsets that a disk cannot give (`storage/src/log/damage.rs`); a peer's batches for them; and copying the segment with those in their place (`storage/src/mend.rs`, `replication/src/damage.rs`). |
| transfer, range, bulk connection | Copying old batches from a leader's segments straight into new ones, which the follower's log then *adopts* (`storage/src/transfer`); about a megabyte of that; and what carries ranges, on a thread of its own (`server/src/data/bulk.rs`). |
| skip | The record in the metadata that some offsets were given up, because no copy could read them (`replication/src/skips.rs`). |
| basis, generation, outdated | The last record that may have replaced others in a compacted log; the holes that it shares with other copies, since such records were given up (`storage/src/log/generation.rs`, `replication/src/leader/generations.rs`); and a copy that may have other holes than its leader, and is being replaced (`storage/src/store/replacing.rs`). |
| verify | To read a log through, before a move gives up another copy (`replication/src/verification.rs`). |
| receipt | A second synced write, which says that a frame with a single copy's records was whole (`storage/src/journal/receipt.rs`). |
| link, session | The connection between two brokers' data threads; and on it, one attempt by one replica to follow. |
| read barrier | A broker makes sure that it had missed nothing when a request arrived: by asking the other replicas, or by an echo (`replication/src/barrier`). |
| echo | The controller's word that a broker has missed no decision: Raft's ReadIndex. |
| lost, trial | A peer with no working link for 4 s; and the first second of a link that follows a failed one. A leader that is lost to its followers is replaced (`controller/src/resignation.rs`). |
| drought | A time in which a partition's writes are overdue, and none is acknowledged (`replication/src/leader/drought.rs`). |
| stall, probe | A time in which one kind of a broker's work is late (`base/src/stall.rs`); and a small job that shows whether it still is. |
| journal, tail | The write-ahead log that all partitions share; and one log's newest batches, in memory. |
| ticket | A place in a disk's order of writes. What must be durable waits until its ticket is synced. |
| erasure | Taking deleted records out of the journal, the checkpoints, shared files and partly deleted segments (`storage/src/store/erasure.rs`). |
| reserve | A file that holds nothing, and gives up its room when a write finds the disk full. |
| overhang | The end of a leader's log for which a follower that is needed has no room (`replication/src/leader/overhang.rs`). |
| date, uptime | The time on which most voters' wall clocks agree, which is for timestamps; and how long a data folder has been in use, by which things age (`base/src/cluster_time.rs`, `storage/src/log/ages.rs`). |
| cutoffs | How much of a log is to go: its start offset, and the offset before which tombstones are purged (`replication/src/leader/deletion.rs`). They wait for an echo (`replication/src/expiry.rs`). |
| witness, verdict | A voter, as it watches the others; and the controller's finding, on their word, that brokers are dead. |
| nudge, tickle | An error that makes a consumer ask for metadata; and a TCP packet that makes a dead broker's client speak, so that its connection can be reset. |
| fallback | Sending a witness's datagrams by TCP too, where a firewall drops them (`membership/src/fallback.rs`). |
| knock | A bare TCP connect, which a kernel answers whatever its broker is doing. |
| owner, holder, heir | Of a floating address: the broker that registered with it; the run that may put it on its machine; and a holder that is not the owner. |
| pulse | The controller's word, once a second, that a majority still follows it. |
| checkup | The control thread asks the data thread whether it and its disk still work. |
| pressed, episode | A broker that carries well over its share of the load; and the moves that follow, until none helps (`controller/src/repair/load`). |
| tenant, stranger | Whoever is behind a connection: a user, or without logins an address. All who have yet to log in are strangers, and one tenant. |
| network, guesser | An IPv4 address or an IPv6 /64, by which strangers get places and turns (`base/src/strangers.rs`); and one that has lately given a wrong password (`base/src/guessers.rs`). |
| visit, window | One connection's go on the data thread; and how much may be unanswered while a broker sheds load. |
| errand | A client's admin request, on its way to the controller and back. It sets out only after an echo (`api/src/admin/gate.rs`). |
| warrant | What an errand brings along: who asks, when its echo was issued, and when its client was last present. It runs out (`controller/src/admin/warrants.rs`). |
| fence, present | When a setting or an offset was last changed, and over which connection; and a client whose kernel has acknowledged a later byte, so that its request is not late (`api/src/fence.rs`). |
| turn | One pass of an event loop: read, decide once, write. |
| loan | Connections that a socket thread has for one read or write, and then mails back to the data thread. |
