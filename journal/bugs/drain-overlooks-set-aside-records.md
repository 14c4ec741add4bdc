# drain-overlooks-set-aside-records

**Status:** open, no time. **Kind:** B.

**What is left:** `shoal drain` says that a broker holds nothing while it has records that were set aside.

**Met:** in rare faults.

**Test:** `drain-overlooks-set-aside-records`.

**Found by:** an independent check of 0.3.0.

- `drain-overlooks-set-aside-records`: P68. The only copy of a record lies in a set-aside file of broker 7, which is drained. The command must tell of it. On 0.3.0 it says: "it said `Broker 7 holds nothing now. Once it is stopped, the cluster forgets it.`, and the broker has ['set-aside.1.t-0.0-1.committed']"

**Cause, and a fix to try:** `run` in `drain.rs` should name those files.

No fix has been tried.
