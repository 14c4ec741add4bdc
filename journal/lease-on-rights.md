# A lease on rights

**The problem.** Three minutes after its deletion, a user [read and wrote](bugs/deleted-user-reads-behind-a-cut.md) at brokers that were cut off from the voters, and it could have gone on for ever.
Those brokers get the same messages as when the voters have lost their power. So any end to this also ends the service of honest users in a long outage of the controller.

**The decision.** A broker that authenticates asks for a read index every 10 s, and goes by its users and ACLs for 110 s from the last question that was answered (`api/src/security/lease.rs`).
One check in `Api::handle_request` then turns away whoever has a stored password or is bound by ACLs. No new message is sent, so it works amid an upgrade.

| Option | Why not |
|---|---|
| The deletion waits for every broker | It takes no right away sooner, and one dead broker blocks it. |
| The in-sync set renews the lease, as it does for reads | In this fault the whole set is behind the cut. |
| Any word from a controller renews it | A message can be late, and a broker can hear a controller and yet lack its entries. A read index shows both. |
| A lease of a few seconds | Every slow election would stop all clients. |
| Refuse the login, or answer with an error about rights | Java ends a producer for good on either. |
| Hang up on the login | KafkaJS takes any break in a SCRAM exchange for a failed login, which it does not retry. An operator could not ask for the status either. |

So the login passes, and gives nothing but the status, the events and the names of coordinators, without which KafkaJS may end a consumer for good. Those come from an image by which that user could see them.

**Clocks.** A machine that sleeps may not count that time on its monotonic clock. So the lease also ends when the wall clock says so, but 5 s later. A clock that was merely set costs nothing, since the controller answers in that time.
A machine that is stopped together with both clocks serves for what was left of its lease.

**Cost.** In a locked cluster, users are turned away after 100 to 110 s without a controller. Three hundred brokers ask the controller 30 questions a second.
