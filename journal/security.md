# Keeping strangers out without slowing those inside

**Problem.** One thread serves all of a broker's clients, and the slow parts of security are just those that
anyone may ask for: a TLS handshake is a signature, and a PLAIN login is 4,096 rounds of a hash. A check of
rights, though, is on the path of every write. The choices below are reasoned unless they give a figure.

## Where the work is done

- **TLS handshakes have their own thread**, which owns the port and hands over finished sessions. On the data
  thread, a crowd that reconnects after a rack's loss would have queued ahead of the writes that it came for.
- **PLAIN is checked on another**, one at a time, and a password that fitted is recognised by a keyed hash.
  SCRAM needs neither: the client does the stretching.
- **A stranger's frames are not parsed** unless they are part of a login. Parsing unpacks records, so a limit
  on size alone would not have bounded the work.
- **Without TLS** a read or write costs one more branch, and without authentication so does a check of rights.

## TLS between brokers

Brokers dial addresses, so there is no name to check, and any certificate of the same authority would do for
sitting in the middle. They do share a secret. So they prove it, start TLS, and prove it again over a key
exported from the session. That takes two more round trips, on connections that are kept. In return no stranger
can make the control thread sign, whether to encrypt is agreed under the secret and can be rolled out broker by
broker, and an expired certificate stops no cluster unless `--tls-peer-ca` asks for that. Frames under TLS
drop their own tags.

## Rights

A cache for each connection would need invalidating, and is the usual home of a stale permission. Instead ACLs
are kept by principal and then by name, and looked up every time (`costs::checking_a_right`, on a shared machine):

| ACLs | One check |
|---|---|
| 1 | 93 ns |
| 10 for each of 1,000 users | 264 ns |
| 10,000 for each of 10 users | 361 ns |

A request type cannot be handled without a guard, but a guard may leave it to the handler, so a test also walks
the table: every version without rights, and every API with each of its rights withheld in turn.

SCRAM is written here, over ring's hashes, and held to RFC 7677's example: the core must not draw on the
system's randomness, and it is 150 lines. Ring has no post-quantum key exchange; it builds with only a C compiler.

## The cost of TLS: not settled

Three brokers on one shared, overloaded machine, `shoal bench --rate 30000`, the brokers' CPU over 6 s, runs
alternating. "Locked" is TLS for clients and between brokers, SCRAM, and a user bound by ACLs.

| | Cores, three runs | p99, ms |
|---|---|---|
| Open | 1.66, 1.55, 1.80 | 110, 145, 108 |
| Locked | 1.44, 1.79, 1.79 | 220, 133, 106 |

The medians of the CPU differ by 8%, and like runs by up to 24%, so this does not tell the cost. Later runs on a
quieter machine could not tell it from the noise either: see [benchmarks.md](figures-before-0.5.0/benchmarks.md).

## What the comparison with Kafka found

Its first run compared 535 answers and showed 50 differences. Some were the test's own. Those that a user would
have met: an illegal topic name was "unknown", so a producer would wait where Kafka's fails at once; a batch
of the wrong length was "corrupt", which clients retry; and a member without an id was let into its group.
The 24 that remain are in [compatibility.md](../docs/reference/compatibility.md).

A wrong guess: that users could be managed without quotas. Kafka's configs tool asks for a user's quotas before
it lists passwords, and stops if it cannot. So DescribeClientQuotas is answered, with none.
