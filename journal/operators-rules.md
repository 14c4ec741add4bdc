# The controller keeps the operator's rules

## The problem

Two rules were checked only by a command, or only once. `shoal topic replicas` [pinned two replicas to one rack](bugs/topic-replicas-pins-two-replicas-to-one-rack.md), and any later change [could take back a leave to stop](bugs/topic-replicas-takes-back-a-leave-to-stop.md).
Only the last option of each table was built, so the others have no numbers.

## Leave to stop

| Option | Against it |
|---|---|
| Let the mover mend it afterwards | It did in three racks. In two it has nowhere to go, and the broker may stop first. |
| A check in each kind of request | Five kinds can do it, and placement and defaults decide only as they run. |
| Run `obstacles_to_absence` after each request | It visits every partition, and tools send reassignments one at a time. |
| **Try the request on a copy of the draft, and judge only the partitions that it reaches** | One more copy of the draft for each request, and only while a broker is in maintenance |

A partition that exists may not come to need the broker, with the others as they are now. A new one is judged as if all others were well: otherwise one dead broker beside a maintenance would stop all new topics, which is an ordinary fault.
That second rule, `Image::rests_on_maintenance`, depends on no broker's health, so the simulator can check it at every entry. It looks at where a move began and where it ends, so calling one off never breaks it.

## Racks

Kafka's reassignment names brokers, and a person may want two replicas in one rack. The controller cannot tell that from a tool's choice.

| Option | Against it |
|---|---|
| A new request, by which the controller places the replicas | It works only from cluster version 13, and only for the new command. A dry run needs a second one. |
| Do not pin a crowded partition | The balancer would undo a person's choice, and may be turned off. |
| **Refuse a change of the replication factor that crowds a rack while the better one has no broker in service** | A person who wants just that must wait, or drain that rack. |

A move that keeps the replication factor is never refused for its racks, so replicas can still be taken off a rack that is lost.
