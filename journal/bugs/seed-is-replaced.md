# seed-is-replaced

**Status:** fixed. **Kind:** B.

**The fix.** [Founding is a command](../founding.md), so an empty seed waits however late the members learn its address. The case `members-learn-the-name-late` holds. The rest of this page is from before, and its proof assumed that no such command was allowed.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

The only seed was replaced by an empty machine with the same name and a new address. It founded a second cluster, which told clients that their topic did not exist.
Names were looked up once, at the start, so the members went on calling the old address.

Every broker now looks the names of `--join` up every 2 s, on a thread of its own (`server/src/names.rs`), and tells the quorum of each change. A name that stops resolving keeps its last address.
A founder whose list has names listens for 5 s, and begins again whenever one changes.

`a_seed_that_is_replaced_under_its_name_rejoins`, in `crates/quorum/tests/cluster/addresses.rs`, failed with the short listening put back, and also with members that ignore the change. The case `seed-is-replaced` holds.
An independent check let the members' resolvers lag by 12 s, and got a second cluster.

**Cost.** A cluster whose list has names is founded 4 s later. Each broker asks its resolver once for each name every 2 s. A list of bare addresses costs nothing.

**Why the rest cannot be fixed.** Until the members' resolvers change, no member knows the new address, so the seed gets no packet from them. Its folder is empty, its machine is new, and its list resolves to itself. All of that is
the same at the first start of a new cluster, which must be founded and serve with no further flag. If it listens for a time T, a resolver that lags for longer defeats it. It is [the same argument](wiped-seeds-found-again.md) as for seeds that are cut off.

The second cluster could dissolve itself when the members call, if it holds nothing yet. That would make the case hold, but its clients would have been told all the same that their topic does not exist, and their first write would end the chance. It was not built.
