# group-that-moves-without-a-mirror-loses-its-place

**Status:** open, tried. **Kind:** A.

**What is left:** A group that moves while no mirror runs finds its last safe commit, or none.

**Met:** in one fault.

**Test:** `group-that-moves-without-a-mirror-loses-its-place`.

**Found by:** reading, while its neighbours were fixed.

**How it showed.** A group made its first commit while the mirror was away, and moved. With `auto.offset.reset=latest` it got none of its 60 records.

**What was tried.** The brokers cannot reach the source, so to them such a group is a new one. They [wait for a mirror](../two-commits.md) only while they hear from one.

Both ways were built, and run against the case.

| Way | In the case | What else stands against it |
|---|---|---|
| Refuse groups without a commit until a mirror is back | The group got nothing while no mirror ran. | No new group could read a single copy, or a standby whose source is lost. Nor could an old one that lacks a commit in one partition. |
| Give such groups the log's start | It got records, but not from its place on. | A new group that asks for the latest would get all old records, and tools would show a commit that nobody made. |

No answer can let the case hold. The standby's disks and the group's requests are the same whether the source has a commit of 40, of 70 or none, so no answer is right for all three. Only a refusal is never wrong.

The guide says to move a group only while the mirror runs.
