# The controller: one pile, one draft, one commit

**The problem.** A rack's loss changes every partition, and its return brings a hundred registrations and tens of thousands
of in-sync proposals. None of these may cost a commit or a pass over the partitions each.

**Chosen.** Requests pile up while a commit is in flight. A decision applies them to a draft, a cheap clone of the image, with
all changes of brokers first and then a single sweep. A verdict gets an entry to itself, ahead of everything. Proposals that
only enlarge a healthy set wait 20 ms for company.

There is no index from brokers to partitions, because the sweep is cheap without one: 2 ms for one broker's death among 40,000
partitions. Fencing a rack first took 33 to 36 ms. Keeping the live brokers in a hash map in the draft, instead of asking the
image's tree, made that 9 to 14 ms, and 63 ms for 200,000 partitions (release build, busy machine).

## A restarted replica is not dropped by the controller

By reasoning, then as a scripted test. After a blackout the image shows every broker live. If A registered first and were
dropped because B and C "remain", and C never came back, B would have no second witness although A holds everything. So a
serving suspect stays in the set until its leader, who really hears the others, vouches for it or drops it. For the same
reason a controller that was elected before it registered its own restart shrinks no set for 10 s. The price is that writes
wait for the leader's own lag limit in these cases.

## Resignations count only when repeated

After a common stall every leader may believe itself cut off. A resignation is acted on when it is repeated half a second
later, and for 5 s only a broker that is not resigning itself can succeed. A partition does not go back to a broker that gave
it up within 10 s. These times are chosen, not measured.

## Can the tests fail?

A property test runs 2,000 random histories, with wiped disks, against a record of who really holds each write. Six bugs
planted one at a time were each caught: electing on one report, electing the shortest log, trusting a restarted broker, and
accepting a set of one (each in the first history), finishing a move with too few in sync (10th), and using the report of an
earlier process (59th).
