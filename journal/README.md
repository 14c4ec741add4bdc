# The journal

One entry for each decision: the problem, what was tried, the numbers, and the guesses that were wrong. An entry says
what was measured and what is only reasoning. Read [the design](../docs/internals/design.md) first, and then these from the top.

The [bugs](bugs/README.md) have an index of their own, which says what is fixed and what is not.

## Foundations

- [language](language.md): Rust, narrowly over Go.
- [kafka-protocol](kafka-protocol.md): why Shoal speaks Kafka's, and how an idle partition is made to cost nothing.
- [codec-library](codec-library.md): a generated codec, held to a memory budget.
- [cluster-version](cluster-version.md): upgrades of one broker at a time, which can go back until a raise.
- [keyed-seals](keyed-seals.md): a seal that no writer can make, for 1 ns a batch, and how older segments are scanned without a search.
- [oldest-cluster-version](oldest-cluster-version.md): nothing is served below version 11, and an older cluster raises itself after a full stop.

## The path of a write

- [replication](replication.md): the leader pushes, and the follower opens the session.
- [one-round](one-round.md): a write can take one sync and one round trip, but must then destroy an acknowledged record unseen or raise false alarms, so it was built and removed.
- [early-commits](early-commits.md): followers work out the high watermark themselves, so a write takes one and a half round trips, or one, and keeps both syncs.
- [cheaper-second-round](cheaper-second-round.md): what a write waits for with two rounds, the beat of 1 ms, and four ideas that gained nothing.
- [progress-by-link](progress-by-link.md): confirmations are counted by link, and what else replication costs a message.
- [histories](histories.md): logs note who wrote each epoch, and leader epochs never fall.
- [admission-by-delivery](admission-by-delivery.md): a broker takes in what each follower confirms, and why answers alone tell too late of a narrow link.
- [catching-up](catching-up.md): old data travels as ranges, straight into segments, at a pace that writers set.
- [cost-of-a-fence](cost-of-a-fence.md): the controller's work for a rack's loss and return takes milliseconds, and what now goes first.
- [returning-rack](returning-rack.md): a rack registers together and rejoins link by link, and the pace no longer learns its own harm.
- [moves-by-bytes](moves-by-bytes.md): moves are bounded by bytes, leaders by a share, and the scrub by a deadline.
- [read-path](read-path.md): a fetch loads only what it will serve.
- [replay-copies](replay-copies.md): why verified bytes cost two copies, and how groups that replay together share the first.
- [sparing-writers](sparing-writers.md): writers feel the depth of old data at the device, and hardly its rate.
- [tiered-storage](tiered-storage.md): old records live in an object store, whose listing is the index.
- [tiered-speed](tiered-speed.md): many readers of a store, and writers beside its backlog.
- [objects-set-aside](objects-set-aside.md): objects that a log lacks raise an alarm, and are copied before any sweep.
- [object-scrub](object-scrub.md): leaders read their objects by the tier's clock, so that a change of leader skips none.
- [store-owner](store-owner.md): cards and a pulse guessed which copy of a cluster may change its store. Only the cards are left.
- [timelines](timelines.md): a cluster deletes only what it has uploaded since its last blackout, and what an operator has claimed.
- [announced-uploads](announced-uploads.md): the metadata has a tier's epochs, and the offsets at which its objects may end.
- [syncs-first](syncs-first.md): old data stands back for a sync, at a fixed depth; and why a follower returns slowly on a busy disk.
- [backlog-table](backlog-table.md): every row of old data beside Kafka, how it ran, and what bounds the rows that miss their goals.
- [read-barrier](read-barrier.md): one way to make sure that a broker has missed nothing.
- [follower-reads](follower-reads.md): consumers read in their own rack.
- [write-ahead-log](write-ahead-log.md): one journal and one sync for every partition.
- [wal-pipeline](wal-pipeline.md): why a write is queued behind another and never overlaps it, and the interface for several deciders.
- [stores-on-one-wal](stores-on-one-wal.md): a store for each decider, behind one short lock; the border of a common checkpoint, and what had to be the folder's.
- [flood](flood.md): a disk with two speeds, the copies on a write's way, and a broker past its limit.
- [figures-after-the-new-store](figures-after-the-new-store.md): whole commits beside 0.4.0, in which the median fell and the tail rose.
- [shared-log](shared-log.md): segments against one shared log, and writing large batches only once.
- [saturated-disks](saturated-disks.md): medium batches are written once, but only while the disk cannot afford twice.
- [following-the-stores-bottleneck](following-the-stores-bottleneck.md): unbundling syncs its files side by side, and an only copy pays for its commit record.
- [sharing-a-slow-disk](sharing-a-slow-disk.md): background writes go in slices, the WAL yields to them, and a scattered load is written once.
- [bundles](bundles.md): small pieces of many segments share one file, and a checkpoint saves its logs in parts.
- [two-layouts](two-layouts.md): writing each byte once against sorted runs, for 12,000 logs, and why neither is enough alone.
- [storage-recovery](storage-recovery.md): after any crash, a state that the store once had.
- [mending](mending.md): damage as ranges, mended in place from any copy.
- [split-sends](split-sends.md): a split send of KafkaJS fails rather than being retried.
- [gateway](gateway.md): KafkaJS is shown one broker instead, which passes its requests on.
- [overtaking-sends](overtaking-sends.md): a send of KafkaJS waits for the retry whose sequence it would take.
- [batch-table](batch-table.md): one table says whether a batch is new, a retry or refused.
- [cost-of-the-later-fixes](cost-of-the-later-fixes.md): what the fixes after 0.3.0 cost, on three loads.
- [default-bounds](default-bounds.md): each default bound beside the brief's size, and ten of them tried.
- [producer-budget](producer-budget.md): forgetting producers without storing a retry twice, and what else grows.
- [forgotten-producers](forgotten-producers.md): how a forgotten producer shows that its batch overtakes none, if it cannot bear a refusal.
- [full-disks](full-disks.md): keeping the room that it takes to make room.
- [compaction](compaction.md): in slices, beside the old segments, and in one copy however many keys there are.
- [generations](generations.md): giving records up begins a generation, so that compacted copies keep the same holes.
- [deletion](deletion.md): the leader decides what goes, and a date that most clocks agree on.
- [erasure](erasure.md): what is deleted leaves every file, by a deadline that costs a busy cluster little.
- [produce-command](produce-command.md): `shoal produce` as fast as kcat.
- [backlog-rig](backlog-rig.md): timing old data beside Kafka, with a delay between brokers.
- [running-time](running-time.md): only running time permits deletion, and ages travel with the records.
- [settings-in-force](settings-in-force.md): nothing goes by a setting, a history or a folder whose time is over.
- [group-coordinator](group-coordinator.md): deciding at once, and answering when it is durable.
- [connect-and-registries](connect-and-registries.md): what a test can hold of them, and a leader of each topic in every zone.
- [group-migration](group-migration.md): a running group changes its rebalance protocol.
- [transactions](transactions.md): a commit in two synced writes, numbered markers, and one runtime for both coordinators.
- [transactions-in-the-log](transactions-in-the-log.md): open and aborted transactions follow from the batches, and how the simulator checks them.

## Speed

- [event-loops](event-loops.md): two plain loops, and no async runtime.
- [gathering](gathering.md): why a busy broker sleeps between turns.
- [gathering-on-demand](gathering-on-demand.md): it sleeps only while something is short, and why nine busy brokers gain little from that.
- [packets-follow-records](packets-follow-records.md): packets by kind, their floor for stock clients, and gaps on links and between trickles while the network queues.
- [resting-between-syncs](resting-between-syncs.md): a thread that waits for its own syncs never looked busy, and what a beat buys.
- [end-to-end-latency](end-to-end-latency.md): an empty answer just before a commit cost the next fetch a round trip.
- [spread-tickles](spread-tickles.md): what sets the p99 and the longest wait of a rack's loss, and a back-off that two resets at once cause.
- [rack-loss-tail](rack-loss-tail.md): what each slow write of a rack's loss waits for, a nudge for Java's producers, a stalled controller, a crawling disk, and the target at 1/64.
- [paired-turns](paired-turns.md): half the syncs and packets, for less than a millisecond. Since removed.
- [short-turns](short-turns.md): a bound on replies, and why the fair queue had a long tail.
- [less-for-each-message](less-for-each-message.md): copies, counts of references and cache misses, each with what removing it gained.
- [gathering-under-congestion](gathering-under-congestion.md): a longer wait that makes writes quicker, while the network is full.
- [allocator](allocator.md): mimalloc after all, and where the memory really went.
- [many-cores](many-cores.md): how far one broker goes with more cores.
- [overlapping-sockets](overlapping-sockets.md): socket threads that nobody waits for, and why turns are short.
- [sync-in-the-turn](sync-in-the-turn.md): a data thread that makes quick syncs itself, the standby that covers for it, and fetching ahead, which gained nothing alone.
- [io-threads](io-threads.md): threads that own the sockets of a busy broker, the limits of one machine, and how far the goals were missed.
- [cost-of-a-calm-broker](cost-of-a-calm-broker.md): I/O threads that never left, a busy thread that waited for its syncs, where the memory went, and every row of capacity.
- [sharding](sharding.md): a data plane for each core, which was built, measured and left out.
- [scale](scale.md): each bottleneck on the way to 300 and 1,000 brokers.
- [where-the-time-goes](where-the-time-goes.md): the main job at full size, phase by phase, beside the limit of its machines.
- [full-size-in-turn](full-size-in-turn.md): the same job with 0.5.0 and its successor in turn, packets by kind, and what stands in the way now.
- [guard-after-0.5.0](guard-after-0.5.0.md): the guard against 0.4.0 and 0.5.0, and the CPU of a record through a rack's loss.
- [starved-voters](starved-voters.md): why a thousand brokers went without a controller, and elections that get on without CPU.
- [io-uring](io-uring.md): tried, and removed.

## The path of a failure

- [failure-detection](failure-detection.md): grading the evidence, where others have one time-out.
- [one-silent-machine](one-silent-machine.md): a short wait for a machine whose kernel answers nobody, and its bound.
- [useless-brokers](useless-brokers.md): one rule for work that hangs or crawls, and demotion instead of a fence.
- [slow-brokers](slow-brokers.md): the first design, which judged a broker only against its peers.
- [one-health-policy](one-health-policy.md): one report of health, read by one policy in the controller.
- [failover-waits](failover-waits.md): one table for the waits of a failover, and 2.4 s for a dark machine.
- [dark-racks-under-congestion](dark-racks-under-congestion.md): a silent rack of many machines is allowed only a share of one machine's spikes.
- [slow-networks](slow-networks.md): dials that give up no attempt, one round trip that stretches every wait, and who gets a core first.
- [quick-failover](quick-failover.md): the parts of a failover, two bytes for a partition, dense brokers, and the full size on 250 machines.
- [failover-by-phase](failover-by-phase.md): connections that a fence lacked, a slow yardstick, the pauses of a dense broker, and the back-off of a Java producer.
- [slowest-waits](slowest-waits.md): stalled followers, narrow links, pausing disks, and a load generator that stalled by itself.
- [calm](calm.md): what that cost, one record of health, harm against the operator's limit, and a budget.
- [swim-library](swim-library.md): which gossip library, and what is left to it.
- [raft-library](raft-library.md): raft-rs, with our own time and counting.
- [controller-decisions](controller-decisions.md): a rack's loss as one commit.
- [stored-configs](stored-configs.md): a new setting changes no format.
- [spreading](spreading.md): a tree that leaves the dead out.
- [telling-clients](telling-clients.md): how clients with stock settings are got off a silent broker: tickles, nudges, short polls and a proxy, and what failed.
- [agent](agent.md): closing the clients' own sockets where no address floats, under a lease and a guard.
- [floating-addresses](floating-addresses.md): an heir takes a dead broker's address, and gives it back in good order; and what guards against a mistaken or lost address.
- [the-second-spike](the-second-spike.md): waits that rose again after a recovery, and were not the brokers'.

## A cluster that runs itself

- [founding](founding.md): why founding a cluster is a command.
- [mirror](mirror.md): a client that keeps no state copies batches to their offsets, under leader epochs above the source's.
- [backup](backup.md): a backup is a mirror into a store, and a restore is one out of it.
- [whole-transactions](whole-transactions.md): a backup pauses commits to hold each transaction whole, and until 0.4.0 a mirror held markers back in memory.
- [mirror-cuts](mirror-cuts.md): records only go forward, and only a cut makes a commit marker, a commit or a deletion final.
- [mirror-terms](mirror-terms.md): a copy has one writer with a term, and a group one commit, for which it waits.
- [two-commits](two-commits.md): until 0.4.0 a standby kept each group's newest commit and its last safe one.
- [holes-and-gaps](holes-and-gaps.md): one marker that aborts all where records were deleted, and made-up tombstones where they were compacted.
- [backups-of-standbys](backups-of-standbys.md): a backup takes its standby's cut over, and inherits nothing from a stage.
- [closing-kafka](closing-kafka.md): two configs make Kafka refuse every record and still take markers; the obvious one hangs transactions.
- [proof-of-copies](proof-of-copies.md): a copy claims only what was seen, and nothing is deleted for being absent.
- [overtaken-copies](overtaken-copies.md): what a mirror and a backup do where compaction has purged a marker or a tombstone.
- [copies-and-deletions](copies-and-deletions.md): a copy repeats a deletion only once it has all that its source held by then.
- [copy-storm](copy-storm.md): the real mirror, backup and restore are killed and paused at requests that a seed chooses.
- [copied-folders](copied-folders.md): starting from backups is a command, and a drill stays apart from its cluster.
- [model-check](model-check.md): the rules for old and empty disks, and the holes that the first ones had.
- [forgetful-voters](forgetful-voters.md): those rules, fitted around Raft.
- [absent-voters](absent-voters.md): restarted voters wait for all the others, and the command that ends the wait.
- [steps-of-the-wall-clock](steps-of-the-wall-clock.md): three failures in one run of CI, and the age of a transaction at a new coordinator.
- [hearing-every-broker](hearing-every-broker.md): what waits after a blackout for brokers that may know of lost decisions.
- [deletions-kept-twice](deletions-kept-twice.md): floors, tiers' starts, promises and skips in both the metadata and the logs, and when history may be trimmed.
- [join-list-names-another](join-list-names-another.md): why a broker that names only itself takes nobody in.
- [inquests](inquests.md): how transactions end once their coordinator has lost the decisions, and when an operator must choose.
- [waiting-for-a-later-isr](waiting-for-a-later-isr.md): which elections wait for absent brokers after a blackout, so that one dead machine stops no cluster.
- [absent-replicas](absent-replicas.md): the same wait among replicas, and a restart that counts at once.
- [check-of-absent-replicas](check-of-absent-replicas.md): an independent check of that.
- [check-of-waits-and-histories](check-of-waits-and-histories.md): one of absent voters, ages, epochs and generations.
- [check-of-clients-0.5.0](check-of-clients-0.5.0.md): one of stock clients, their groups and their admin calls.
- [check-of-founding-and-copies](check-of-founding-and-copies.md): one of founding, copied folders, upgrades and listeners.
- [check-of-fences-and-clients](check-of-fences-and-clients.md): one of late requests, passwords and quotas.
- [check-of-late-requests](check-of-late-requests.md): one of repeats as proof, with every stock client, and of retention on full disks.
- [check-of-one-round-and-transfers](check-of-one-round-and-transfers.md): one of writes in one round, transfers, reads at followers, erasure and the policy of health.
- [first-series](first-series.md): every benchmark run before the first release.
- [release-0.4.0](release-0.4.0.md): the last checks, what failed in them, and what was not run.
- [release-0.5.0](release-0.5.0.md): the checks of that release, and what failed in them.
- [release-0.3.0](release-0.3.0.md): Kafka and three builds in turn, and what was not measured.
- [scale-runs](scale-runs.md): every run with many brokers before the first release.
- [heirs](heirs.md): a restarted process that can show that it has lost nothing.
- [lost-leaders](lost-leaders.md): replacing a leader on its followers' word.
- [named-metrics](named-metrics.md): lag and topics in the metrics, and the pages of the dashboard.
- [house](house.md): moving and renaming, with a table from the old words to the new.
- [names-of-0.5.0](names-of-0.5.0.md): the second renaming, and the words that stay.
- [past-verdicts](past-verdicts.md): what earlier runs from outside showed of each promise.
- [repeats-as-proof](repeats-as-proof.md): a transaction's request that may be a late one counts only when it comes again.
- [late-requests](late-requests.md): a request that its client has given up undoes no later one.
- [fence-by-opening](fence-by-opening.md): a change that destroys or grants is refused over a connection that is older than the last decision.
- [faults-of-clients](faults-of-clients.md): no new guess about a client where Kafka fails the same history, and the remedies for KafkaJS.
- [whole-lists](whole-lists.md): a broker that has just lost a shard lists it for Java.
- [blank-disks](blank-disks.md): an empty disk is no evidence, and the last copy is set aside instead of cut.
- [needless-stops](needless-stops.md): restarting while a voter is dead, and going on below a topic's minimum.
- [placement](placement.md): a copy in each rack, and few peers for each broker.
- [cells](cells.md): what producers wait for after a fence, and followers that they are already connected to.
- [room](room.md): moves that fit, and what stays readable on disks that filled by being used.
- [self-repair](self-repair.md): rebuilding and balancing without a stored plan.
- [balancing](balancing.md): moving load only when a broker is pressed, and then leaving it be.
- [watching](watching.md): status, metrics and a dashboard that do not slow the broker.

## Strangers

- [lease-on-rights](lease-on-rights.md): a broker that hears no controller stops going by its users and ACLs.
- [peer-authentication](peer-authentication.md): brokers prove that they hold the secret.
- [listeners](listeners.md): an inside and an outside, and a gradual move to TLS.
- [tokens-and-audit](tokens-and-audit.md): OAUTHBEARER, and who changed or was denied what.
- [daily-work](daily-work.md): units, Kafka's flags, a stuck group, and two small faults of stock consumers.
- [maintenance](maintenance.md): the controller's leave to stop, and a third replica by a move.
- [security](security.md): TLS, logins and rights, kept off the data thread where they are slow.
- [share-groups](share-groups.md): a leader keeps the locks, the group's coordinator the progress, and a tenure fences the two.
- [last-deliveries](last-deliveries.md): records that have failed go in ever smaller company, and a last delivery in none.
- [owed-letters](owed-letters.md): a death is saved first, judged after a read index, and remembered by the coordinator.
- [scheduler](scheduler.md): one part without I/O decides whose request is next, and the simulator floods it.
- [fairness](fairness.md): a flood waits in its own sockets, light producers pass it, and quotas slow the greedy.
- [request-costs](request-costs.md): time is measured and charged to a user, and memory is counted where it is kept.
- [parse-pool](parse-pool.md): a request that needs more than a moment to parse leaves the data thread.

## How we know

- [simulator](simulator.md): the real code from a seed, and the bugs that it found.
- [ill-behaved-clients](ill-behaved-clients.md): the habits of stock clients that the simulator's have, and the bugs that they catch.
- [fresh-seeds](fresh-seeds.md): what seeds beyond those of CI found, in the system and in the checks.
- [seeds-of-0.5.0](seeds-of-0.5.0.md): the fresh seeds of the release, commit by commit, and the cause of each that failed.
- [features-meet-in-the-seeds](features-meet-in-the-seeds.md): each feature is drawn by itself, and each excuse covers only its reason.
- [scripted-failures](scripted-failures.md): the long, exact stories that seeds do not reach.
- [planted-bugs](planted-bugs.md): whether the checks can fail.
- [heavy-modes](heavy-modes.md): reaching the modes of a heavy load with a light one, and what coverage found.
- [splitting-replication](splitting-replication.md): the floors of that crate, and how the split was shown to change nothing.
- [deciders](deciders.md): several threads decide for a busy broker, and its front borrows one when it must ask at once.
- [dismissing-helpers](dismissing-helpers.md): threads that a burst had brought kept themselves busy, and now go on trial.
- [headline-of-0.5.0](headline-of-0.5.0.md): the main job against 0.4.0, why a broker has two deciders, and what a write still waits for.
- [data-plane-cut](data-plane-cut.md): one turn, owned messages between connections and partitions, and what still stands in the way of several deciders.
- [lanes](lanes.md): several deciders share one link to each peer, and what a broker still does only once.
- [fetch-sessions](fetch-sessions.md): I/O threads answer tailing consumers from pushed views, and how a view passes the read barrier.
- [connection-owner](connection-owner.md): one close, one profile of the client, and one table of delayed requests.
- [test-pool](test-pool.md): one build and one pool for all tests, admitted by the cores that they declare.
- [second-reading-of-the-older-lists-fixes](second-reading-of-the-older-lists-fixes.md): which replaced tests were as strict, and four proofs that a bug cannot be mended.
- [cases-that-failed-now-and-then](cases-that-failed-now-and-then.md): each had a race of its own, and none was starved.
- [steady-tests](steady-tests.md): why tests failed now and then, and every run of the whole suite since.
- [cost-of-the-fixes](cost-of-the-fixes.md): a rack's loss before and after the round of bug fixes.
- [upgrade-under-load](upgrade-under-load.md): an upgrade from 0.2.0 keeps waits short, and a calm message takes a fifth more CPU than it did there.
- [a-new-user](a-new-user.md): the map and the manual, followed by a newcomer, and the new features used by hand.
- [figures-of-0.5.0](figures-of-0.5.0.md): the guard, the losses that it found, and every run for the release.
- [figures-before-0.5.0](figures-before-0.5.0/missed-goals.md): the manual's seven pages of figures as they stood, with their runs and plots.
- [short-guides](short-guides.md): what left the guides for 0.5.0, where it went, and why.
- [older-figures](older-figures.md): neighbours, overload, stock clients and missed goals, as older builds measured them.
- [replaced-tests](replaced-tests.md): every test that was changed or replaced, and whether it is as strict.
- [replaced-tests-0.5.0](replaced-tests-0.5.0/README.md): an independent verdict on each test that has changed since 0.4.0, and the demands that it put back. [The last changes](replaced-tests-0.5.0/second-reading-of-the-last-changes.md) were read apart.
- [fault-tests](fault-tests.md): real processes, sockets and disks, harmed under load.
- [endurance](endurance.md): hours on real processes, months in the simulator, and counters that start near their limits.
- [fuzzing](fuzzing.md): getting bad bytes past the checksums.
- [one-rig](one-rig.md): five Python rigs on one cluster, network and codec, with their checkers apart.
- [containers](containers.md): the Compose file and the StatefulSet, tried without a container runtime.
- [helm-chart](helm-chart.md): the image, the guard, and a Service for each broker, tried on a real Kubernetes.
- [operators-rules](operators-rules.md): the controller keeps a leave to stop true, and replicas spread over racks, whoever asks.
- [safe-plans](safe-plans.md): the order and the fence by which `shoal apply` may be cut short or raced.
- [check-of-safe-commands](check-of-safe-commands.md): an independent check of that, and of the tests that changed with cluster version 13.
- [operator-commands](operator-commands.md): moving replicas, a cluster in a file, and Kafka's properties.
- [check-of-transactions-and-tiers](check-of-transactions-and-tiers.md): the audit with transactions, an object store and an upgrade, and what it found.
- [check-of-the-standby-and-hang-ups](check-of-the-standby-and-hang-ups.md): an independent check of late syncs, of logins without a controller, and of hang-ups, which slow a producer that is over its quota.
- [check-of-the-new-store](check-of-the-new-store.md): bundles and queued writes through power cuts.
- [check-of-every-promise](check-of-every-promise.md): the last check before 0.3.0, every case, and telling starvation from faults.
- [check-of-share-groups](check-of-share-groups.md): queues through faults, compaction, lost logs and standbys.
- [check-of-mended-queues](check-of-mended-queues.md): the fixes to share groups and rights, on real processes.
- [check-of-what-copies-claim](check-of-what-copies-claim.md): the fixes to mirrors and backups, through drills, alarms, clones and an upgrade.
- [check-of-the-gateway](check-of-the-gateway.md): KafkaJS behind its gateway, through faults, with rights and quotas, and five bugs.
- [check-of-passed-on-writes](check-of-passed-on-writes.md): an independent one of the gateway, late requests, queues and admission, with seven bugs.
- [check-of-several-deciders](check-of-several-deciders.md): stock clients under faults, with deciders on threads, an upgrade, and groups that change their protocol.
- [check-of-moving-deciders-and-the-upgrade](check-of-moving-deciders-and-the-upgrade.md): deciders that leave and come home under faults, the whole upgrade from 0.4.0, and why groups stand still.
- [check-of-clients-0.5.0](check-of-clients-0.5.0.md), [check-of-tools-0.5.0](check-of-tools-0.5.0.md): the second independent check of 0.5.0.
- [check-of-0.5.0](check-of-0.5.0.md): the audit and the records of clients after the last fixes, and many logs through power cuts on full disks.
- [check-of-tools-0.5.0](check-of-tools-0.5.0.md): an independent one of backups, restores, tiered storage, upgrades and maintenance.
- [check-of-the-core-0.5.0](check-of-the-core-0.5.0.md): a second check of the core, with days that pass, and three bugs of producers that a log does not know.
- [check-of-the-limits](check-of-the-limits.md): an independent one of the fixes for slow networks, overload and forgotten producers.
- [check-of-the-changes-for-speed](check-of-the-changes-for-speed.md): an independent one on congested links, with an upgrade, and a slow catch-up on far ones.
- [load-generator](load-generator.md): thousands of producers, with every record checked.
- [harder-target](harder-target.md): one command for dense brokers in three zones, and what its runs showed.
- [independent-check](independent-check.md): real clients under random faults, the duplicates that only they showed, and a deadlock in librdkafka.
- [short-manual](short-manual.md): the manual's four folders, what went where, and the comparison of old and new.
- [cases-by-subject](cases-by-subject.md): 927 cases filed by subject, with their marks beside them.
