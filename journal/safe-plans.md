# A plan that may be cut short or raced

## The problem

`shoal apply` makes many requests. In 0.5.0 the states between them [deleted records](bugs/apply-deletes-records-that-the-file-keeps.md) and [granted rights](bugs/apply-that-waited-at-its-question-grants-what-no-file-does.md)
that neither its start nor its end did. The rule is that no step may, even if the run is refused, interrupted or raced.

## Options

| Option | For | Against |
|---|---|---|
| One decision of the controller for the whole file | No state in between | It needs version 13, so the steps would stay for clusters amid an upgrade. A file of 40,000 topics would be one turn of the thread that also runs Raft. Not built. |
| Topics' own values, then the settings, then unsetting | The check's own suggestion, and the least code | It is wrong across keys. A compacted topic under a default of 5 s gets `cleanup.policy=delete` from a file whose default is 30 days. After the first step it deletes by 5 s. |
| **Each topic jumps in one request, with the new defaults pinned** | Only the two ends ever hold. | A second request for each changed topic, if defaults change too |

A test walks every pair of 81 files, and looks at the topic after each step. It fails for the second option.

ACLs were already in a safe order: new denies, new allows, and then the old allows and the old denies go.

## The fence

Reading again after the question does nothing for two runs with `--yes`. So each step names the index of the image from which it was planned, and a number that its run has drawn.
The controller already remembers who last decided each subject, [for late requests](../crates/metadata/src/fences.rs). Every change now also raises "any ACL", "any setting" or "any config", and a step is refused if anybody else has raised what it rests on.

- **A digest of the expected state** was the first idea. The client would have to predict how the broker stores each value, and one mistake would make a file impossible to apply.
- **One counter for everything** would make two teams' files for different topics stop each other. A topic's step rests only on the settings and on that topic.

## What is not checked ahead

The right to change ACLs and quotas has no rehearsal in Kafka's protocol, and each new topic is rehearsed without the others. Such a refusal comes midway, where stopping is safe.
