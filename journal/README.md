# The journal

One entry for each decision: the problem, what was tried, the numbers, and the guesses that were wrong. An entry says
what was measured and what is only reasoning. Read [the design](../docs/design.md) first, and then these from the top.

## Foundations

- [language](language.md): Rust, narrowly over Go.
- [kafka-protocol](kafka-protocol.md): why Shoal speaks Kafka's, and how an idle partition is made to cost nothing.
- [codec-library](codec-library.md): a generated codec, held to a memory budget.

## The path of a write

- [replication](replication.md): the leader pushes, and the follower opens the session.
- [write-ahead-log](write-ahead-log.md): one journal and one sync for every partition.
- [shared-log](shared-log.md): segments against one shared log, and writing large batches only once.
- [storage-recovery](storage-recovery.md): after any crash, a state that the store once had.
- [producer-budget](producer-budget.md): forgetting producers without storing a retry twice, and what else grows.
- [full-disks](full-disks.md): keeping the room that it takes to make room.
- [compaction](compaction.md): in slices, beside the old segments.
- [deletion](deletion.md): the leader decides what goes, by a date that most clocks agree on.
- [group-coordinator](group-coordinator.md): deciding at once, and answering when it is durable.

## Speed

- [event-loops](event-loops.md): two plain loops, and no async runtime.
- [gathering](gathering.md): why a busy broker sleeps between turns.
- [paired-turns](paired-turns.md): half the syncs and packets, for less than a millisecond.
- [allocator](allocator.md): mimalloc after all, and where the memory really went.
- [many-cores](many-cores.md): how far one broker goes with more cores.
- [sharding](sharding.md): partitions sharded over cores, against socket threads beside one deciding thread.
- [scale](scale.md): each bottleneck on the way to 300 and 1,000 brokers.
- [io-uring](io-uring.md): tried, and removed.

## The path of a failure

- [failure-detection](failure-detection.md): grading the evidence, where others have one time-out.
- [useless-brokers](useless-brokers.md): one rule for work that hangs or crawls, and demotion instead of a fence.
- [swim-library](swim-library.md): which gossip library, and what is left to it.
- [raft-library](raft-library.md): raft-rs, with our own time and counting.
- [controller-decisions](controller-decisions.md): a rack's loss as one commit.
- [stored-configs](stored-configs.md): a new setting changes no format.
- [spreading](spreading.md): a tree that leaves the dead out.
- [telling-clients](telling-clients.md): an attempt to hurry producers off a silent broker, which made things worse.
- [the-second-spike](the-second-spike.md): waits that rose again after a recovery, and were not the brokers'.

## A cluster that runs itself

- [founding](founding.md): one command line, and never two clusters.
- [model-check](model-check.md): the rules for old and empty disks, and the holes that the first ones had.
- [forgetful-voters](forgetful-voters.md): those rules, fitted around Raft.
- [blank-disks](blank-disks.md): an empty disk is no evidence, and the last copy is set aside instead of cut.
- [needless-stops](needless-stops.md): restarting while a voter is dead, and going on below a topic's minimum.
- [placement](placement.md): a copy in each rack, and few peers for each broker.
- [self-repair](self-repair.md): rebuilding and balancing without a stored plan.
- [watching](watching.md): status, metrics and a dashboard that do not slow the broker.

## Strangers

- [peer-authentication](peer-authentication.md): brokers prove that they hold the secret.
- [security](security.md): TLS, logins and rights, kept off the data thread where they are slow.
- [request-costs](request-costs.md): time is measured and charged to a user, and memory is counted where it is kept.

## How we know

- [simulator](simulator.md): the real code from a seed, and the bugs that it found.
- [scripted-failures](scripted-failures.md): the long, exact stories that seeds do not reach.
- [planted-bugs](planted-bugs.md): whether the checks can fail.
- [heavy-modes](heavy-modes.md): reaching the modes of a heavy load with a light one, and what coverage found.
- [fault-tests](fault-tests.md): real processes, sockets and disks, harmed under load.
- [fuzzing](fuzzing.md): getting bad bytes past the checksums.
- [load-generator](load-generator.md): thousands of producers, with every record checked.
- [independent-check](independent-check.md): real clients under random faults, the duplicates that only they showed, and a deadlock in librdkafka.
