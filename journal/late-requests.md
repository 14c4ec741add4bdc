# Late requests are fenced, and their clients probed

## The problem

A client gives a request up, closes its connection, and asks for the opposite over another. The first request can still arrive, and its close can be lost. So [a deletion took a new topic](bugs/given-up-change-undoes-a-later-one.md), and [offsets went back](bugs/abandoned-commit.md).

Five fixes had guessed at a request's age, by waits of 200 ms, 500 ms and 1 s. Each left a window, and they [refused the requests of far clients](bugs/far-admin-row-times-out.md).

## The options

| Option | Outcome |
|---|---|
| Wait for the close | The old design. It fails whenever the close is later than the wait. |
| Refuse a request if another connection has changed its subject since its own was opened | A prototype held the three cases that it was tried on. But innocent old connections are refused too. librdkafka handed that error to the application, and for commits so had kafka-go, while Sarama silently stored nothing. |
| Tell a change by comparing values | Broken in that prototype, by setting the old value again. |
| **Fence by the order of decisions, and then ask whether the client is still there** | Chosen. |

## The rules

1. Each subject has a *fence*: when it was last decided, and over which connection. For settings, topics, users and rights that is an index in the metadata (`metadata/src/fences.rs`), so it outlasts the controller.
   For offsets it is a count in the coordinator's memory (`groups/src/fence.rs`), and a new coordinator fences all older connections.
2. A request is fenced if another connection has decided its subject since its client was last known to be there. Asking for what is so already counts as a decision.
3. The broker then *probes* (`api/src/fence.rs`). It sends the first byte of the answer, and waits until the client's kernel has acknowledged that, which a closed socket never does.
   An answer from after that decision does as well. An earlier one does not, since [a closed socket repeats its acknowledgement](bugs/closed-socket-repeats-its-acknowledgement.md).
4. The request is judged again after its probe. A commit that waits for one already fences those that arrive later.

Records leave no fence, so a deletion of topics or records that ends a silence is always probed. A member's commit over a connection that it had left is refused.

`crates/model/src/late_requests.rs` has three connections and three requests, and no close ever arrives. No request undoes a later one in 98,660 states of changes, or 8,180 of commits. Each rule breaks that when it is left out.
The simulator delivers such requests without their closes, and the cases in `cases/late_requests.py` do so on real sockets.

## What no rule can tell

In one history a client sends a request after another connection's change, over an old connection, and waits. In the other it sent that request before the change, and gave it up, and the network delayed it.
But its socket stays open, because a proxy holds it. The broker gets the same packets at the same times in both, whatever it sends.
It must obey in the first, or plain use fails as under the second option above. So it obeys in the second.

Durations remain only against that history, in which a close usually follows soon. A request that looks late waits 200 ms for it, or 500 ms if it is a commit. A fenced change is refused if it lay at its broker for over a second before it was overtaken,
and one that destroys or grants is [fenced by its connection's opening](fence-by-opening.md). These keep the cases that held before. A wrong guess costs an innocent client a wait or a retry.

## Outages

We first held that the same goes for a client that leaves its own socket open, as librdkafka's admin client does. That was wrong: for its request to be late, its packets must have been lost meanwhile, and a broker that asks in time can see that.

So after an operator's request or an outsider's commit, the kernel sends a keep-alive probe after each second of silence, for ten minutes (`node/src/scheduler/outages.rs`). Four times a second the broker looks whether an answer is 0.5 s overdue.
If one was, a request that ends this silence and has been overtaken in it is refused. In a network that is well nobody is.

| Option that lost, on reasoning | Why |
|---|---|
| Count the kernel's segments when the request comes | Delayed acknowledgements make the count wrong by two, which is the whole signal. |
| Let the kernel close the connection after one lost probe | Every lost packet would cost an innocent client its connection. |
| Watch every connection from its start | Each idle producer would cost a packet a second. Only librdkafka's are watched so, until they produce, fetch or join a group. |

A broker watches up to 256 connections of each sort, and can miss an outage of under 1.75 s. The kernel [breaks any other of librdkafka's](bugs/idle-librdkafka-undoes-a-later-commit.md) in an outage of 3 s.

## What it costs

- A fenced request takes a round trip longer, and up to 40 ms more if its client's kernel delays the acknowledgement.
- The metadata keeps 10,000 to 20,000 fences. [The rest share one](bugs/forgotten-fence-lets-a-request-through.md), so a connection that is older than the oldest is probed.
- `stock-admins-take-turns` has two admin clients each of Java, librdkafka, Sarama, franz-go and KafkaJS change the same things in turn. It allows an error only for deleting a topic that the other has made anew.

## A wrong guess

The first form took a client to be there when its connection opened. The model showed that this fails if the client sends without waiting for any answer, since the end of TCP's handshake can then be as late as the request.
We took that for a second limit, until writing down its two histories showed that a probe tells them apart. An opening now shows nothing. That costs stock clients no round trip to their broker, since their first change acknowledges the answer to ApiVersions.
