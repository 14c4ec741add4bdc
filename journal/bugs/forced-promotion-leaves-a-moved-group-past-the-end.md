# forced-promotion-leaves-a-moved-group-past-the-end

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.**

- `forced-promotion-leaves-a-moved-group-past-the-end`: M6. The site is lost while a stopped group is ahead of the copy. Its Java consumer runs at the standby before the promotion. In the control it does not. On 0.3.0 it says: "the group is at 1010 in a copy that ends at 42, and gets 1032 of 2000 new records"
- `forced-promotion-leaves-a-group-past-the-end`: A group has moved to the standby and waits for the copy, as the guide allows. The first site is then lost. On 0.3.0 it says: "the group misses 90 of 200 records written after the promotion"

**The cause.** The promotion took back only copied commits, and only those of groups without members.

**The fix.** It takes back every commit that lies past the end, by a commit that holds only if the group has not moved meanwhile. A running consumer would commit its place again, so such a group is named, and nothing is promoted until it has stopped.

**The tests.** The cases, and `crates/api/tests/api/mirrored.rs`.

**The cost.** That stop.
