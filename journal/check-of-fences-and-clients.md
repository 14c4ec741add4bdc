# An independent check of fences, passwords and quotas

It was made as [that of founding](check-of-founding-and-copies.md) was. No request undid a later one, and nothing was lost.

## What innocent admin clients pay

Long-lived admin clients of librdkafka, with TLS and logins, changed the same things on a cluster without faults. That library hands every error to its program.

| Use | `cfeff3c` | `a4584148` |
|---|---|---|
| Two take turns at configs, offsets and groups, with and without pauses | No error, up to 0.5 s | No error, up to 0.5 s |
| One deletes a topic that the other made anew over a second before | No error | NOT_CONTROLLER, and the retry works |
| **Four set one config of one topic at once,** to changing values, 100 times each | No error | **65 of 400 get NOT_CONTROLLER** |

The last is new to us. An answer has only one first byte, so a request that is overtaken again during its probe is refused. The error is retriable and true, and we left it. The changelog names both.

| Way out | |
|---|---|
| Probe again with the length's next bytes | They are not known yet, and a rival that never pauses would outlast them. |
| Obey after the first probe | The model breaks that (`a_change_can_be_overtaken_during_its_probe`). |
| Confirm it, as if it had come just before its rival and been overwritten | It seems sound, and commits do so. But a request that is only partly overwritten would have to be split. Not built. |

## Found nothing

| Story | Outcome |
|---|---|
| A password is changed 15 times on five brokers: with no fault, a broker paused for 1.5 or 6 s, TCP cut to one, and the controller killed during the wait. | Whenever the command ended with 0, the old password logged in, and old sessions wrote, at no broker that it had not named. Each cut made it an error. |
| A producer far over its quota, while each broker is killed in turn. | 19,431 records, once and in order. None failed, and the longest waited 37 s. |
| The cases of requests that were given up, whose unit tests went with the old guards. | All hold. |
