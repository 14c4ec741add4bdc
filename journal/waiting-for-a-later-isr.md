# After a blackout, an election waits while the unheard could hold a later ISR

In 0.4.0, [restarted replicas waited](hearing-every-broker.md) for absent strangers only once a broker that was up had shown that decisions were lost.
If the voters went back to before a move, and every broker that knew better was away, [the old replicas gave offsets out again](bugs/old-voters-go-on-without-a-later-one.md).

| Option | A forgotten move to absent brokers | One dead machine of 300 |
|---|---|---|
| Wait only under the alarm (0.4.0) | Offsets are given out twice | Stops its own partitions |
| Wait for every registered broker, as an independent check of 0.4.0 proposed | Safe | Stops all 40,000 partitions until `shoal gone` |
| **Wait while the unheard could hold a whole later ISR** | Safe if any member of that ISR has kept its disk, and the ISR spans two racks | Stops its own partitions, and those with a single copy |

**Why that is enough.** A write is acknowledged by two brokers, in two racks where there are three. If the unheard are one broker or one such rack, one of the two has been heard.
It remembers the move, so the alarm is raised, and then every election waits for everybody. If that one has gone back too, [nothing that is up can tell](bugs/voters-go-back-beside-one-dead-machine.md).

The rule is `Image::unheard_could_hold`. It goes by the copies and the racks on record, which are the old ones. A partition that is moving to or from a single copy counts as one. It needs no new record, so it holds at cluster version 11.

## Where this differs from the proposal

- **`TIME_TO_ANSWER` stays.** Without it, either no election would wait for one broker that is a second late with its alarm, or one broker that is cut off from the controller alone would stop them all. It now bounds only the wait for brokers that could not hold an ISR.
- **The excuse of a short disk is deleted,** as proposed. It struck the unheard off, so it would have ended the new wait too, and it let an old retention delete records for good.
  A dead machine now lets disks fill. But its own partitions wait for `shoal gone` anyway, so an operator is already called for.
- **A broker that is gone does not count.** If it did, a machine that died a year ago and one that died in this blackout would stop the cluster together.

## The cost

Two dead machines in different racks stop every partition after a blackout, until `shoal gone` names one of them. So does a dead rack of two. Machines that died long before count too, unless they were drained or declared gone.

## The tests

`old_replicas_wait_though_no_broker_that_is_up_knows_better` was expected to fail, and holds. `an_election_after_a_blackout_waits_while_the_unheard_could_hold_a_whole_isr` has a row for each part of the rule.
The planted bugs `election-ignores-the-unheard` and `two-racks-pass-for-three` fail them. The simulator's check of the 15 s has the same exception, worked out from its own faults.
