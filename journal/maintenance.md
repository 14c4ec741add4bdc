# Maintenance is the controller's leave to stop

## The problem

An independent check of 0.4.0 stopped a second broker while one was dead. It obeyed SIGTERM, and all 206 partitions went read-only. Nothing could have told the operator beforehand.
The same check stopped one of three brokers under a topic of two replicas, and four of its six partitions took no write for 301 s. Kafka, with `min.insync.replicas=1`, took all six at once.

## What was built

One function, `Image::obstacles_to_stopping`, says what a stop would stop. The controller, the command and the HTTP endpoint all call it.

| Question | Options | Chosen, and why |
|---|---|---|
| Who says yes? | The command, from a status; or the controller, on record | The controller. Two commands that each read a healthy status both hear yes. On record, the first counts as stopped when the second asks. The plain question stays for scripts, and says that it has this race. |
| Should SIGTERM refuse? | | No. A supervisor kills what does not stop, and that costs a failover too. |
| A new state, or a flag? | A `BrokerState`; or a flag beside `draining` | A flag. A state starts afresh at a restart, which is just what maintenance must outlast. It gives the fitness that draining has, so elections, placement and the balancer needed no new rule. |
| Does the broker leave its ISRs? | | No. While it runs, a third copy is worth more. |
| Is it rebuilt if it stays down? | | Yes, after the usual wait. A forgotten maintenance must not leave two copies for good. |

**A partition without a spare gets its third replica by a move.** Three ways were weighed, and only the last was built.

| Way | Against it |
|---|---|
| Add a third, and remove it at the end | The metadata must remember which were added, through operators' moves in between. A topic of three replicas with a minimum of three would need four. |
| Begin a move, hold it open, and call it off at the end | Open moves are bounded at 2,000, and an operator's own move off that broker would be held too. |
| **An ordinary move: the third arrives, and the old one then leaves** | A replica that was assigned by hand does not come back, as after a drain. |

All three copy the same bytes before the stop. The move needs no state, and covers a single replica too. Its cost is that the balancer may copy as much again afterwards.

The floor of two stays. Lowering it during maintenance would acknowledge a write that one disk holds.

## Wrong guesses

An independent test got a yes for a stop that then stopped a partition or the quorum, in [three ways](bugs/maintenance-gives-leave-that-it-should-refuse.md). The rule had looked only at the present.

It also got one for 2.3 s after another machine had gone dark. That stays: nobody knows it sooner, and it is no different from a failure just after the answer.

## What was run

Nine tests of the controller's decisions, two cases on real processes, and a mishap of the seeds in which two operators each ask for a broker amid other faults.
