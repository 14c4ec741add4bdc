# colliding-producer-ids

**Status:** fixed. **Kind:** C, D.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

After one request of 5 MB with 65,536 chosen producer ids, the leader answered nobody for up to 30 s. The ids were the keys of a table with a hash that anyone can invert.

The table is now a B-tree, which needs no secret and gives the simulator one trace for one seed. So are the two other tables whose keys a client chooses: the debts of client ids, and tenants' addresses.
The encoding is the same, so old folders are read as before. A look-up takes a few more steps, which was not measured.

The case failed, and holds. The unit test, `no_hash_decides_where_a_producer_is_kept`, only shows that the ids are kept in order.
