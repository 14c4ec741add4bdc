# A change that destroys or grants is fenced by its connection's opening

## The problem

[Late requests are fenced, and their clients probed](late-requests.md). A proxy answers a probe for a client that has gone, so 0.4.0 also refused a *grave* change, which destroys or grants, if it was overtaken during a second of silence on its connection.
That was a guess about time. An independent check of 0.4.0 [held one read before the change](bugs/short-retention-is-held-behind-a-read.md), and all 100 records were deleted.

## The rule

A grave change is refused if another connection has decided its subject since its own connection opened. The answer is NOT_CONTROLLER, and the connection is closed.

A client that awaits a handshake writes its request after the opening. So whatever was decided before the opening is older than the request, and no clock is needed. The close drops the requests that lie behind.
It replaces a wait of 200 ms, and a rule about requests that were sent before the refusal.

The broker tells the controller of no presence after the opening. The controller then reports every later decision, and says whether the change is grave. A harmless change goes again after its probe. No format has changed.

## The options

The check tried each in a proxy.

| Option | Outcome |
|---|---|
| Fence by a silence, as 0.4.0 did | 0 of 100 records were left. |
| Fence by the connection's last answer | Unsound. A held read is answered after the decision, and the change behind it passes: 0 of 100. |
| Fence by the opening, and only close | 100 of 100. KafkaJS needed a second call, and no client was told why. |
| **Fence by the opening, answer NOT_CONTROLLER, and close** | 100 of 100. Chosen. |
| Fence commits of offsets by the opening too | With no fault, librdkafka's admin client failed 4 calls of 10. Sarama's offset manager returned from `Commit` and had stored nothing, which is a new wrong answer. |

## What it costs

- Two admin clients that shorten a retention in turn: Java and KafkaJS see no error. librdkafka and franz-go see one for each turn, which in 0.4.0 they did only after a pause. Sarama needed up to six calls, and 1.45 must be made anew.
- A harmless change of something that another has decided takes a second trip to the controller, for as long as its connection lives.
- The wait of 200 ms had a second use that we had overlooked. It let the broker's metadata catch up, so that [an overwritten change could be confirmed](bugs/concurrent-changes-are-refused.md). The answer now waits for that index instead, and such a confirmation closes nothing.
- A broker whose metadata lags can take a decision from just before the opening for a later one. The retry succeeds.
- Shoal's own client drops all its idle connections on NOT_CONTROLLER. It would otherwise have repeated the change over the closed one, and then said that it may have taken effect.

## What is left

A client without any handshake, behind a proxy that also opens its connection late, looks like a new client. KafkaJS without a login can be one. [That is a limit](bugs/given-up-change-undoes-a-later-one.md), as is a harmless late change.

## The tests

`short-retention-is-held-behind-a-read`, `own-commands-connect-again-after-a-fence`, `two_clients_that_stay_connected_shorten_a_retention_in_turn` and `crates/api/tests/api/late_changes.rs`. Each part of the rule has a planted bug, whose name begins with `grave-`.
