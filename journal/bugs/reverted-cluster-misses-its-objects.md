# reverted-cluster-misses-its-objects

**Status:** open, not reproduced. **Kind:** A.

**What is left:** If every machine goes back with its memory, objects that the cluster has forgotten can be deleted with no alarm.

**Met:** in rare faults.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** Every machine goes back with its memory, and the start passes the forgotten objects before the next upload. They are deleted with no alarm. T3, T9.

**A fix to try:** Before a sweep deletes an object that reaches past the recorded uploads, compare it or set it aside.
