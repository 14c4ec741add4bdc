# forged-producers

**Status:** partly fixed. **Kind:** D.

**Feature:** security. **Title:** Clients of one user can fence each other's producers.

**What is left:** Without logins, or among the clients of one user, a writer can still fence others' producers, or forge a flood after which new ones are refused. So can one pair of users in 4,095. Nothing that was acknowledged is lost. Give each application a user of its own. `producer_budget::without_logins_a_forged_flood_gets_no_new_producer_refused` is expected to fail.

**Met:** under attack.

**Test:** `without_logins_a_forged_flood_gets_no_new_producer_refused`.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A writer forged 250,000 producer ids, dated 50 minutes ahead, and ten of ten new honest producers were then refused in that partition. The bounds on evicted producers took ids and dates at their word.
Nor was a flood needed: ids are given out in order, and ten forged batches with a higher epoch had the next ten honest producers fenced.

An id now belongs to the user that it was given to. Its top twelve bits are a hash of the user's name (`base/src/producer_id.rs`), so every broker can tell without any state, and so can a log.
A user whom ACLs bind gets CLUSTER_AUTHORIZATION_FAILED for another's id. The bounds on evicted producers are kept for each owner apart, and when they take too much room the owner with most pays.
Ids whose top bits are zero are nobody's, and anybody may use them: those of a cluster without logins, and those that earlier versions gave out. The case forges such ids, and holds. The store's test forges its own user's too.

`produce::no_user_can_fence_the_producer_of_another` failed with `any-user-may-use-any-producer-id` planted, and `producer_budget::a_forged_flood_gets_no_producer_of_another_user_refused` failed with the bounds pooled.

Refusing ids of brokers that never existed, or dates in the future, would only have blunted it. A flood can still have another user's short-lived producers evicted, with
[what that costs them](evicted-retry-stored-twice.md). Expired ids are still pooled, so two days after a forged flood a new producer of another user may begin with any sequence, as every producer may in Kafka.

**Why the rest stays.** A producer may connect anew, from another address, and go on under a higher epoch. Whoever has its user's password, or needs none, can send the very same bytes, and can read the id in the log.
A broker must accept the one and so accepts the other. A flood of forged ids likewise differs in nothing from very many honest producers of that user. The pairs of users could be told apart only by a table of owners in the metadata,
which every log would need at recovery, or by refusing a new user's name, which among 400 users would hit one in ten. Neither was built.

**Cost.** A running producer that changes its user must be started anew. Kafka allows that change. An id has 19 bits for the broker's registration where it had 31, so after 524,288 registrations, or six take-overs,
only the random start of each count keeps ids apart.
