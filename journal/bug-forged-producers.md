# forged-producers

**Status:** open, no time. **Kind:** D.

**What is left:** A user who may write to a partition can have other idempotent producers refused there, for an hour after a flood of forged ids. Nothing that was acknowledged is lost. Give the right to write only to those who trust each other. The case `forged-producers` shows it.

A writer forged 250,000 producer ids, dated 50 minutes ahead, and ten of ten new honest producers were then refused in that partition. The bounds on evicted producers take ids and dates at their word.

No fix was written, since those that we thought of would not close it. Refusing ids of brokers that never existed leaves four billion ids for each that did. Refusing dates in the future only shortens the harm to the
length of the flood, and refuses honest producers with fast clocks. Nor is a flood needed: ids are given out in order, and in a trial ten forged batches with a higher epoch had the next ten honest producers fenced.
To close it, an id must belong to the user that it was given to, and a log must know each batch's user. Kafka does neither.
