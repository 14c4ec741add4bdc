# Watching a cluster without slowing it

**Problem.** A broker has two loops, and the number that matters depends on both. An operator wants health, events,
throughput, wait and lag for the whole cluster, and wants them most when it is in trouble.

## One judgement

`view` turns an image into a verdict and sentences. The command line, `/metrics`, `/readyz` and the dashboard all show
that, so they cannot disagree. Kafka's protocol has no request for it. Ours ride as JSON in Envelope, Kafka's request
for opaque bytes, and so inherit TLS, logins and ACLs. An API key of our own would have meant teaching the codec's closed
list of keys about it; the HTTP port is optional, and must stay read-only.

A broker that is cut off hangs up on ApiVersions, and one that has not registered refused connections, both so that
clients go elsewhere. Those are just the brokers that an operator needs to ask. So `shoal status` skips ApiVersions, and a
broker that is still unregistered after 2 s opens its port for that one question.

## Where the work is done

The HTTP thread asks the control thread for a sample at most twice a second. An image is a few pointers to clone, so the
pass over every partition happens on the HTTP thread. Traffic is plain integers in the data plane, closed into one
record a second by the next thing that happens.

Measured: one idle broker with 40,000 partitions, a development build, on a shared machine, CPU in ticks of 10 ms.

| For 10 s | Control thread | Data thread | HTTP thread |
|---|---|---|---|
| Nobody asks | 90 ms, 613 wake-ups | 0 ms | 0 ms, no wake-up |
| 9,962 requests for `/metrics` and the dashboard's data | 90 ms, 626 wake-ups | 10 ms | 1,530 ms |

`shoal status` is the exception: it is answered on the data thread, and took 2 ms of it there. The effect of either on a
loaded broker's wait was not measured. `/metrics` was 113 lines with 300 brokers.

## The whole cluster from one broker

Reasoned, not measured:

- *Gossip every broker's traffic.* It costs bytes when nobody looks, on the thread that notices failures.
- *Ask through the control plane.* The same thread, and lag needs every partition's end: hundreds of kilobytes.
- *Be a client* (chosen). While a page is open, the HTTP thread asks each broker's client port, as the user who logged
  in. Each broker keeps its own last 300 busy seconds, so a page that is opened after the alarm still has a past.

The price: a dead broker's past is gone unless a page was open, and the chart says so. And under TLS a broker must
trust the others' certificates.

## How long a decision took

An entry cannot hold its own commit time, and a second entry just after a fence would be one more thing for every
broker to apply during a failover. So the time rides with the next decision, or goes alone after a second. The note that
a controller has taken office does the same.

## What trying it found

- **A cluster could not restart at new addresses**, which the Kubernetes file needs. Each broker took its own old
  registration for a live twin, and exited. Nobody could fence the old ones, since the witnesses had moved too. A broker
  now knocks at its twin's address, and gives up only if that is answered. An old address that has gone to *another*
  broker still passes for a twin, until enough voters have registered to fence it.
- **The runbook claimed that a forced leader can be read at once.** Its test said no: alone, a restarted leader cannot
  tell which of its records were committed. The page and `shoal status` now say so, and `shoal consume` prints what there
  is, and then fails with the reason.
- **The journal and the segments had no version**, and a newer one would have been reported as damage, with advice to
  empty the folder. The folder now has one, which is read before anything is touched.
- **With 300 brokers**, struck-out numbers on dead tiles could not be read, and an idle chart counted in fractions of a record.

## Whether the alerts fire

The alert rules were tested only on made-up series, and the fault tests only looked at single metrics. Nothing showed that a real fault sets off its alert.
Now the fault tests scrape every running broker during the fault, hold those values for 20 minutes, and have `promtool` run the shipped rules on them
(`crates/shoal/tests/faults/rig/alerts.rs`). That is done for ten rules: those for offline, read-only and full partitions, a loss, no controller, a demoted or a stalled
broker, refused producers, and a wrong or a disputed clock. All ten fired. It does not show that a metric stays put for as long as its rule demands.
