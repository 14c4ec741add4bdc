# cold-partition-holds-up-a-gateways-fetch

**Status:** open, no time. **Kind:** E.

**Feature:** consuming. **Title:** A slow read at one leader holds up all of a KafkaJS consumer's records.

**What is left:** While one leader waits for a slow store or disk, a consumer of KafkaJS gets the records of other leaders 8 s late or more. Read old records with a consumer of their own.

**Met:** in one fault.

**Test:** `cold-partition-holds-up-a-gateways-fetch`.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** With a store that took 6 s, each record of a live topic at another leader waited 8 to 15 s. A response with records is to wait for at most 1 s. 0.5.0 passes.

**The cause.** A hurried part without records still gets `GRACE_FOR_A_DISK`, and the gateway answers only once every part is settled.

**A fix to try:** Tell a hurried leader that the response has records, so that it waits only for `COLD_READ_WAIT`.
