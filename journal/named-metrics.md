# Lag and topics in the metrics, and pages in the dashboard

**The problem.** Tried as a new user would, none of 68 metrics named a topic or a group, so no team could bring its lag alerts along. The dashboard
had no drill-down, and one long topic name pushed the column of lag out of view. Two promises stood in the way: `/metrics` needs no login and so names
nothing, and its size does not depend on the cluster's.

## Options

None but the chosen one was built; the others lost by reasoning.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where | A second path, `/metrics/named`, behind the dashboard's login | In `/metrics`: it breaks both promises, and shows names to anyone. |
| Who reports | Each broker its own copies and groups | One broker for the cluster: a sum of counters falls whenever any broker restarts, which Prometheus takes for a reset of the whole. |
| How lag is found | The HTTP thread asks as a client, with the visitor's login | Leaders send their ends to coordinators: a new message between brokers, and work while nobody looks. |
| The bound | The 2,000 largest topics and lags of each broker, and no partition | The rest as one series: its members change, so it is no counter. The worst partition's lag is a series of its own, so that one stuck partition shows. |

The brokers check the visitor's rights, since they are asked as that user. They see the HTTP broker's address, though, so an ACL that denies one host would not have
held. The door therefore checks the same right with the visitor's address.

`shoal group why` and the page of records now share one reader (`Client::look_at`), and `--from` and the page's field one parser.

## What it costs

A write or a fetch pays one look-up in a hash table for each batch or partition. That was not timed by itself.

On three brokers of a debug build, on a busy machine, with 120,058 partitions in 3,003 topics and 1,000 groups of 360 partitions each:

| Request | Bytes | Seconds |
|---|--:|--:|
| `/metrics/named`, three times: 20,002 series | 1,049,998 | 0.35, 0.32, 0.43 |
| `/metrics` | 12,421 | 0.006 |
| A group, a topic, a broker | 6,219; 9,095; 229,044 | 0.006; 0.009; 0.032 |

How much of the 0.35 s falls on the data thread was not measured.

## The alerts

A lag above zero with no commit would fire for good on an idle transactional topic, whose last offset is a marker that librdkafka never commits past. `ShoalGroupStuck`
therefore also asks that the lag grows. Both alerts take the maximum over brokers before they look at time, since a group's series move with its coordinator.

## Seen to fail

Each of these was planted, and failed its test in `watching.rs`: no check of the visitor's address, no escaping of quotes in labels, no limit on the width of names, and no limit on a group's rows.
