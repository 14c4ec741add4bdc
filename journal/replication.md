# Replication: the leader pushes, and the follower opens the session

## The problem

A Tidewater partition sees 37 messages a second, so nearly every batch is one record. Whatever replication
does once per batch, or per partition, is paid in full on every message. Apache Kafka 4.4.0 spends 334 to
340 µs of broker CPU on such a message, and its followers' fetch loops take whatever CPU they are given.
When a rack goes, 13,333 partitions need a new leader to be in business at the same moment.

This entry is reasoning, except where it names a check or a figure.

## Choices

**Raft for every partition** (Redpanda) acknowledges on a majority, so a dead follower costs no wait at all.
But a partition then has timers and heartbeats of its own, its leaders have no order across the cluster,
and an acknowledged write may sit on two disks of which one rolls back and then votes. We keep Raft for
the metadata and an in-sync set for the data. The price is plain: until a dead rack is fenced, *every*
write waits, not a third of them. That is why the failure detector decides our number.

**Pull or push.** A pulled batch takes a fetch, its answer, and the next fetch as the acknowledgement, and a
long poll has to be parked and found again. A pushed batch is one message out and one back, and both ride in
frames that the link was sending anyway. We push.

**Who opens.** Our first sketch had the new leader probe each follower for its log end. That costs a round
trip after the leader has the metadata, and needs a retry when the follower does not have it yet. Now the
follower speaks first, as soon as *it* has the metadata, and a leader that is still behind keeps the
opening until it catches up. No timer is involved, and the two spreads of the metadata overlap.

**Acknowledge frames or partitions.** "Synced through frame N" is a few bytes for any number of partitions,
but a refusal for one of them must then be woven in ahead of it. A message per partition costs about ten
bytes and a hash lookup, and says by itself which session it belongs to. We chose what is easier to believe.

**Proposals have no replies.** Kafka's leader must tell a definite refusal from an unknown outcome, and has
had bugs there. The model check showed that even a definite refusal is not final while a retry is in flight.
So the controller raises the partition's version whether it grants a proposal or not, and the leader repeats
the proposal, and counts its members, until it sees a later version. Lost messages and new controllers need
no code.

**Joining a busy partition.** A follower may join once it has synced the high watermark. On a busy partition
a follower that is a little slower than the rest never has. So once it is at the tail, the leader lets the
high watermark wait for it, and proposes it a moment later.

## Holes found before any code ran

- *Damage has no new incarnation.* A follower that cut its damaged log "once it is out of the in-sync set"
  could be proposed back on the strength of its old acknowledgements. It now asks the leader, who knows
  what it has proposed, and cuts only when given leave.
- *Removed and added again.* A leader that skips the version between would vouch for a deleted copy. Removing
  a replica therefore ends the epoch.
- *A deposed leader's errors are answers too.* "Out of order sequence" stops some producers for good, and
  "offset out of range" makes a consumer start over. A leader that has missed its successor's writes would
  say both wrongly, so it first asks its in-sync set whether it still leads.

The model check settles damage differently, by ending the epoch and cutting only after that record. The code does end the
epoch, and also waits for the leader's leave. That combination is tested by the simulator, not by the model.

## A hole found by reading, after the seeds had passed

DeleteRecords raises every replica's start as soon as that replica hears of it, even a deposed leader's whose tail nobody
else has. If it then met a leader that had yet to hear, it found that their logs part below its start, and began afresh
there, keeping what it knew of producers. Part of that came from the tail. Elected again, it took the retry of a refused
batch for a duplicate, and acknowledged it at another record's offset without storing it.

It now starts from nothing in that case, and learns of the producers from its leader. The story needs a diverged replica, a
deletion and late metadata at once; it is in `crates/sim/tests/scripts/cleanup.rs`, and failed before the change.

## Catching up

A returning rack raised everyone's p99 from about 15 ms to 60 or 75 ms for a second or two. Old records went out in rounds
of 1 MB, which is 2,000 one-record batches, and a broker may feed or be fed on six links at once. A round now counts each
batch as 3 KB more than its bytes. We have not measured that change by itself.
