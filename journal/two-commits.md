# A standby keeps two commits

Release 0.5.0 has [replaced this](mirror-terms.md).

## The problem

A group that moves needs its newest commit. A forced promotion needs the last one whose output has been copied. With room for one, the mirror guessed
by whether the group had members, and eight cases showed both guesses wrong: a program that assigns itself its partitions has none, and a static member
that has stopped still counts.

## The choice

| Where the second one lives | |
|---|---|
| In a second group | No new bytes, but every tool would list it, and names can collide. |
| In the metadata | It changes every second, for every group. |
| **In the commit's own record** | One more field, behind cluster version 11. Both change together. A consumer's own commit at first ended it, [too early](bugs/moved-group-outruns-its-output.md). |

A commit is *safe* once the copy is stable up to ends that were read after it. Without any safe one, a forced promotion goes back to the log's start.
Deleting the commit would have sent a default consumer to the end.

## A consumer that is quicker than its commit

A retriable error would need each client to retry, and the coordinator to remember when a group first asked. So the request is held instead, as a slow coordinator
would hold it. Before each look the mirror asks every broker for the time on its own clock, and afterwards says that all is copied as of that time. No clocks are compared.
The wait ends when the mirror falls silent, since a standby must serve without its source.

## What went wrong

A forced promotion at first refused a group that had just stopped. Its goodbye probably lay behind its held request, and the mirror was dead.
The promotion now ends all waiting first.

A consumer that had waited in vain at first got the newest commit too, and so [skipped work](bugs/early-consumer-skips-work-at-a-forced-promotion.md) if it failed over before the promotion. It now gets the safe one.
