# commands-say-the-wrong-words

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

Each of these acted rightly, and gave a misleading reason.

| It said | It says |
|---|---|
| `shoal status`: Healthy, above a line that nothing expires | Degraded |
| `shoal produce` into a mirror: a refused line may have got through | Nothing was written. |
| A restore of a deleted topic: the backup has no such topic | That, and that `--backup` names an earlier one |
| With every bootstrap broker down: only one of them | All of them |
| `group seek --share` against 0.4.0: no version of API 91 | The request's name, and that the broker or its cluster version is too old |
| `maintenance end`, of a broker that was not in it: it has left maintenance | It is out of maintenance. |

The busiest tenant is unchanged. Its line says that it goes by the data thread's time, which is true, and readers on I/O threads take none of that.

**The tests.** `no_cluster_to_put_load_on` for the brokers that are down. The other wordings have none.

**The cost.** `shoal status` exits as for any degraded cluster while nothing expires.
