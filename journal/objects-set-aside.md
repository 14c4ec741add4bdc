# Objects that a log lacks are set aside in the store

## The problem

All metadata goes back to before a tiered partition moved. Its old replicas go on from their own end, and use the offsets of the later uploads again. Without tiering, the brokers that they have forgotten set those records aside, with an alarm.
With it they had trimmed them. So the objects were the last copy, no tool read them, and a sweep deleted them once the start had passed their offsets. The alarm depended on a forgotten broker's returning in time ([the bug](bugs/trimmed-log-is-not-heard.md)).

We had called that a limit, since the old replicas cannot tell it from a plain blackout. That was a wrong guess. The store can: only committed records are uploaded, and each name has the reign of its last record.

## The options

| Option | Verdict |
|---|---|
| A leader lists the store before its first write, and goes on behind what it finds | The records would be served. But after every blackout all writes would wait for the store, and those that were not uploaded would still be set aside. |
| Spare no trimmed log its alarm | It was false for full followers, needs that broker, and keeps no record. |
| Never delete such an object, and leave it where it is | Every sweep would list past it, and a log that later forgets its history could no longer tell. |
| Move it away at once | A part of it may be the log's own only copy. And a deposed leader takes its successor's objects for such ones. |
| Load it into a set-aside file | It may be terabytes, and a full disk could then not trim. |
| Look only in the listing that each upload makes anyway | It costs no request, but an idle partition would never raise the alarm. |
| **Look once, raise the alarm, and copy within the store** | Chosen. It deletes nothing that was not deleted before, so the model's rules stand as they are. |

`tier/src/leading/survey.rs` has the rules. The alarm travels as a bad object without an end, so no stored or sent type changed. A controller of `34771c17` shows it as missing offsets, and a leader of `34771c17` copies nothing.

We first meant to take the copy's presence for proof that it was done. A garbled copy would then have passed, and one that an operator had removed would have raised the alarm again. Hence the receipt.

## A topic whose tiering is forgotten

An independent check put all metadata back to before an existing topic was tiered. Its 60 trimmed records then counted as deleted, and the cluster was called healthy. We had known that, and had stated it as a limit, but again the store can tell.
Tiering is never turned off, so any object of a topic that is not tiered proves a rollback. The controller's broker looks once in each run, with two requests for each topic that was not tiered when it started, and raises an alarm.
It does not turn tiering on by itself, since the retention has gone back too, and might delete them. The report travels as a proposal of no epoch, which a controller of `34771c17` ignores.

## What it costs

A listing and a get for each partition that a run begins to lead before it has seen an upload there. So a new topic pays nothing, and nor does a failover among brokers that have been up since the last upload. After a restart, the first upload waits for those two requests.
Expired objects of that partition stay while copies are made, one at a time.

## Every machine is reverted with its memory

The same run then goes on in the same epoch, and its new objects have the reign of the forgotten ones. We first left that as a limit. A script then showed a wrong answer: the count of uploads goes back too, so the forgotten objects outranked the new ones, and were served in their place.

Only the contents can tell. So an upload first lists what lies behind its base, and compares the fingerprints of any object that overlaps it. A rival raises the alarm, and is set aside and deleted, before the upload is tried again.
To use the listing that follows the put would have saved a request in five. But a leader that alone was reverted would then have left a rival of a recorded object. To outrank the rival and leave it would have served it whenever the right object was missing.

A reverted run has no sign that it should look, so the alarm comes with its next upload, or [with the sweep](bugs/reverted-cluster-misses-its-objects.md) that would delete them.

## The tests

Of the five scripts of `forgotten_uploads`, three failed before for want of an alarm, and one with a wrong answer. That of forgotten tiering was written with its fix, and a planted bug shows that it can fail. After a disaster the seeds now read each such record from its copy, where they had asked only for an object's name, and no copy may ever be deleted.
