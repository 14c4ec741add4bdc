# group-that-moves-without-a-mirror-loses-its-place

**Status:** fixed. **Kind:** A.

**Found by:** reading, while its neighbours were fixed.

**How it showed.** A group made its first commit while the mirror was away, and moved. With `auto.offset.reset=latest` it got none of its 60 records.

**What was tried.** The brokers cannot reach the source, so to them such a group is a new one. They [wait for a mirror](../two-commits.md) only while they hear from one.

Both ways were built, and run against the case.

| Way | In the case | What else stands against it |
|---|---|---|
| Refuse groups without a commit until a mirror is back | The group got nothing while no mirror ran. | No new group could read a single copy, or a standby whose source is lost. Nor could an old one that lacks a commit in one partition. |
| Give such groups the log's start | It got records, but not from its place on. | A new group that asks for the latest would get all old records, and tools would show a commit that nobody made. |

No answer can let the case hold. The standby's disks and the group's requests are the same whether the source has a commit of 40, of 70 or none, so no answer is right for all three. Only a refusal is never wrong.

**The fix.** It is the refusal, with [terms and cuts](../mirror-terms.md). A group waits for a cut, `shoal status` says so, and `shoal mirror release-group` exempts one that belongs to the standby. The case `group-that-moves-without-a-mirror-loses-its-place` now starts the mirror again, and demands the place.
