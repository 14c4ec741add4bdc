# other-user-writes-into-a-transaction

**Status:** open, no time. **Kind:** D.

**What is left:** A transactional id that was used before the logins lets any writer join its transactions, or fence it for good.

**Met:** under attack.

**Test:** `other-user-writes-into-a-transaction`, `other-user-fences-a-transactional-id-for-good`.

**Found by:** an independent check of 0.3.0.

- `other-user-writes-into-a-transaction`: A transactional id was used once before the cluster got logins. Its application starts anew under its own user. Another user, who has no right on that id, writes under its producer id. On 0.3.0 it says: "another user's write got error 0, and was committed with the transaction"
- `other-user-fences-a-transactional-id-for-good`: As above, but the other user sends one plain batch with that producer id and the highest epoch. The application then restarts three times. On 0.3.0 it says: "the owner's writes after each restart got the errors [47, 47, 47]"

- **Cause.** `State::init` in `transactions/src/state.rs` keeps the producer id if `owner.may_use` it. That is true of nobody's ids. `successor` keeps that owner when the epochs run out. `Permits::admit` does not check the name once the transaction is open. `forged-producers` says that anybody may use such ids. It does not say that a transactional id keeps one for good.
- **Fix.** In `init`, give a new id unless `ProducerOwner::of_id` equals the caller's owner.
- **Elsewhere, by reading.** `User:ANONYMOUS` on an open listener also gets nobody's ids (`Connections::producer_owner`).

No fix has been tried.
