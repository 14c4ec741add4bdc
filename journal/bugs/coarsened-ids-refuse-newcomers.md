# coarsened-ids-refuse-newcomers

**Status:** open, tried. **Kind:** E.

**Feature:** security. **Title:** After a flood of producers, new ones can be refused for two days.

**What is left:** After a flood so wide that a partition's list of evicted producer ids is shortened, the first write of each new producer can fail there for up to two days. An application that makes a producer for each message may then get nothing in. Nothing is lost or stored twice. Raise `producer.state.max.bytes` as soon as evictions begin, and give each application a user of its own. `producer_budget::a_new_producer_can_begin_although_ids_were_coarsened` is expected to fail.

**Met:** under attack.

**Test:** `a_new_producer_can_begin_although_ids_were_coarsened`.

**Found by:** an independent check, which asked that this price of a fix be listed as a bug.

This is the price of [never storing an evicted producer's retry](evicted-retry-stored-twice.md), and that entry says what it takes. An independent check asked for it to be listed as a bug, since without logins one forger can bring it about, and no operator can end it.

The log cannot tell a newcomer from a retry there. To let the newcomer in was the earlier choice, and stored such a retry twice. The ids of expired producers now give way first, which makes it rarer.
One list of evicted ids for the whole broker, in place of one for each log, would put it out of reach of honest producers. It would have to go into checkpoints and to new replicas, and was not built.

**Why no list of bounded size can do.** Let each of G runs of brokers have given out two ids, of which just one has written here and been evicted. There are 2^G such histories, so in fewer than G bits two of them leave the same state.
Some id has written in the first and not in the second. Its first batch, dated anew, must be refused in the first and taken in the second, and the log can give only one answer. A forger makes G as large as it likes.
So a better list can only make this rarer, and closing it takes storage that grows with the flood.
