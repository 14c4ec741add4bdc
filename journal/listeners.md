# Several client listeners

## The problem

A broker had one client port. Someone who tried a move from Kafka could not have an address inside a container network and one outside,
nor plain text beside TLS, so every client had to change over at the instant that its broker did.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| The flags | Kafka's three lists (`listeners`, `advertised.listeners`, and a map of protocols); a repeated `--listen`; one new flag that says all of a listener | The last. Three lists that must agree are a well-known trap, and `--listen` keeps its meaning, with `--advertise` and the floating address. |
| Where they are on record | A field of `Registration`; a record of their own | A record, in the registration's own entry, since `Registration` is stored and old folders must open. A broker without listeners writes nothing. |
| A listener without logins on a locked broker | Let its clients do everything; refuse such a listener; Kafka's `User:ANONYMOUS` under the ACLs | The last. The first would let one typing mistake open a cluster, and the second forbids a gradual move. |
| A broker that lacks the client's listener | Tell its `--listen`; leave it out | Leave it out, as Kafka does. A client that spoke TLS to a plain port would fail for good, and one that is told of no leader waits. |
| Whether that is a finding of `shoal status` | Yes; only a line | Only a line. Listeners are added by a rolling restart, which waits for Healthy after each broker. |

We first thought that further listeners were enough for a move to TLS: put TLS on a new `--listen`, and keep the old port as a listener. But old clients of
a broker that has not yet restarted are told the others' `--listen`, which would then speak TLS. The old clients must keep the *nameless* listener, so
`--listen-protocol` exists.

Two sockets with `SO_REUSEADDR` can bind one port, and only the second `listen` fails. A broker listens after it has joined, so shared ports are refused by comparing addresses at the start.

## What it costs

A request carries its listener's name, which is 16 bytes and no allocation. Metadata's encoded pieces are kept for each listener that is in use. Neither was measured.

The Compose and Kubernetes files were not run, since we have no container engine. The flags that they use are tested with kcat, in `processes/listeners.rs`.
