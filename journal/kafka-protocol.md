# Speaking Kafka's protocol

**Problem.** A new log is of no use without clients, and the people who need one already run Kafka's. Their
protocol costs us dozens of APIs in up to fifteen versions each, and clients whose timeouts we cannot set.
A protocol of our own would be smaller, but would need a client in every language, and no comparison with
Kafka could use the same load generator. So Shoal speaks Kafka's, and only `crates/api` knows a version.

The figures here are from `crates/api/tests/api/costs.rs`: a release build, in memory, the best of five
means, on a machine that was busy with other work. Read them as proportions.

## One table

ApiVersions, dispatch and `docs/reference/compatibility.md` follow from one table, and a test throws arbitrary bodies
at every version in it. Two rows are there only for librdkafka before 2.11.1, which looks for exact old
versions before it turns a feature on: Produce 0, which we advertise and refuse as Kafka 4 does, and
FindCoordinator 0. We knew of the second from its source and left it out anyway, having no groups yet. A
test with kcat then found lz4 batches arriving uncompressed.

## Fetch costs what the news costs

A consumer watches up to thousands of partitions, of which one or two have news. A session therefore keeps a
list of marked cursors. A partition's notice marks only its watchers, and a fetch reads only that list.

| Partitions in the session | One fetch, write and replication, and both answers |
|---|---|
| 1 | 32 µs (measured first; we did not find out why it is slower) |
| 100 | 17 µs |
| 10,000 | 16 µs |

A session belongs to its connection. Kafka's belong to the broker, which needs an eviction policy and lets
one client close another's. The protocol has an error for a session that is gone, from which clients recover
with a full fetch, so the most this costs is one such fetch after a reconnection. That is reasoning.

## Metadata is encoded once

After a failover every client asks at once. Each topic is encoded once for each version in use, and
responses share those bytes until a delta touches the topic.

| Partitions | Cached | First answer after a change | The library's structures, cloned and encoded |
|---|---|---|---|
| 2,000 | 1 µs | 75 µs | 257 µs |
| 40,000 | 2 µs | 3.0 ms | 4.8 ms |

For 4,000 clients and a topic of 2,000 partitions, that is 4 ms of the data thread instead of a second. The
bytes must still be sent: about 35 to 45 for each partition, to each client.

## Answers that a stale leader must not give

- OFFSET_OUT_OF_RANGE makes a consumer jump. An offset past our log's end may have come from a newer leader,
  so the error waits until the in-sync set confirms us. Between the high watermark and the end, a fetch waits.
- We first gave the latest offset as soon as a leader had settled, guessing that an old one was harmless. The
  simulator showed a deposed leader giving an end that the partition had left behind, and now that answer is
  confirmed too.
- Until it has settled, a leader with no records to give reports a high watermark of -1. Clients take an
  offset equal to the high watermark for the end of the partition.
- A broker that is cut off hangs up on Metadata. It hangs up on ApiVersions as well, because Java's client
  prefers a connection that it has to opening another, and could otherwise ask the same broker for ever. This
  is reasoning from how that client picks a broker, not a measurement.

## No timer for a write

Replication gives every append an outcome in bounded time, so Produce ignores the request's timeout and sets
no alarm. Producer ids are the broker's registration ordinal and a counter, so 4,000 producers that start
together cost the controller nothing.
