# colliding-producer-ids

**Status:** fixed. **Kind:** C, D.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

After one request of 5 MB with 65,536 chosen producer ids, the leader answered nobody for up to 30 s. The ids were the keys of a table with a hash that anyone can invert.

The table is now a B-tree, which needs no secret and gives the simulator one trace for one seed. So are the two other tables whose keys a client chooses: the debts of client ids, and tenants' addresses.
The encoding is the same, so old folders are read as before. A look-up takes a few more steps, which was not measured.

The case failed, and holds.

Producers have since moved to [a table](../less-for-each-message.md) in which an id has eight places, and otherwise goes to a B-tree. So chosen ids cost eight probes more than they did.
The unit test is `ids_that_collide_take_only_a_few_places_and_the_rest_lie_in_the_b_tree`.
