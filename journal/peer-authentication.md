# Peers prove that they hold the secret

**Problem.** Whoever can send a broker a Raft message or a rumour can fence a rack. Peers must prove
that they hold the cluster's secret, on TCP and on UDP, without sending it, and a recording must be
worthless. There are no certificates: a broker gets one secret and nothing else.

## TCP

Both sides send a greeting with a fresh nonce, the protocol version and the lane. Each then sends a
tag over both greetings. Every later frame carries a 16-byte tag over its bytes and its place in line,
under a key for that connection and direction.

The dialler proves itself first. The other order saves a round trip, but gives anyone who connects
something to test guesses against. Connections are kept, so the round trip is rarely paid.

Microseconds to tag one frame made of 300-byte pieces (best of seven, one core of a busy AMD EPYC):

| Frame | BLAKE3, piece by piece | BLAKE3, pieces joined first | HMAC-SHA-256 |
|---|---|---|---|
| 300 B | 0.54 | 0.55 | 0.28 |
| 3 KB | 5.3 | 3.7 | 2.5 |
| 60 KB | 110 | 17 | 52 |
| 1 MB | 2,068 | 219 | 910 |

Avoiding the copy is the wrong instinct: BLAKE3 is fast only over long runs, so joining the pieces
first is up to nine times cheaper. HMAC wins on small frames, but by less than the system call that
sends them, and frames grow with the load. We chose keyed BLAKE3 over joined pieces. AES-GMAC should
be faster than either, we thought. With `ring` it is not: data that is only signed goes through its slow path, a block at a time, and
took 25% of a broker's profile under the firehose. Encrypting takes the fast path, but could save only 1 or 2% of a steady broker's CPU,
so we kept BLAKE3.

## UDP

A tag covers each datagram and the address that it is for. Against replay (reasoned, not measured):

- **Timestamps** would make gossip depend on synchronised clocks, and one bad clock would look like a
  dead broker.
- **A window of counters** alone is forgotten at a restart, and then any recording plays once more.
- **Keys agreed over TCP** would need a connection between every pair, which is what gossip avoids.
- **Chosen: a window, and the receiver's session.** Each process draws a random session and accepts only
  datagrams that name it. It bounces any other genuine one with the right session, and the sender
  posts it again only if it sent it within the last second, and only once. First contact costs one
  more round trip.

## A wrong secret

A rejection cannot be authenticated, so it may not end a working broker. A broker gives up only if it
has never met a holder of its secret, serves no clients, and every join address has rejected it.

## What this does not do

It does not encrypt; with certificates, [TLS is added](security.md). An eavesdropper can test guesses of the secret, so that must be long and random.
Every holder of the secret is trusted entirely. A TCP handshake is not tied to the address dialled,
since a join address may be an alias: whoever controls the network can lead a connection to another
member, or delay it, but cannot add to it.

## Changing the secret

Rolling a new secret stopped writes at the second broker. A broker now also accepts a second one, and the change takes three rolling restarts.

Two restarts would do if a dialler offered a proof for each secret. But a datagram would then need two tags, or a table of who has which,
and both change what is sent. With one key to sign and two to check, nothing on the wire changes. An acceptor goes on with whichever key the dialler
proved, so a frame is still checked once. A datagram that fails the first key costs a second hash, and only during a change.
