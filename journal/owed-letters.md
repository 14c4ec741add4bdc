# Dead letters that are owed

**The problem.** Dead letters were a side effect of a member's fetch, decided by whatever configs the leader knew, and sent one way. They were lost to [a seek](bugs/waiting-dead-letters-are-dropped.md) and
[a stalled leader](bugs/stalled-leader-drops-a-dead-letter.md), stopped by [a cut link](bugs/one-cut-link-stops-dead-letters.md), and copied [what was deleted](bugs/dead-letter-copies-a-deleted-record.md) or
[forbidden](bugs/dead-letters-reach-a-user-who-may-not-read-their-topic.md).

**The rule.** A death is saved first, whatever the configs say. All that follows is decided after a read index, in `shares/src/leader/mail.rs`. One wait thus brings the configs, the rights and the log's start up to date.

The other choices were weighed on paper.

| Question | Chosen | Not chosen |
|---|---|---|
| Who remembers a debt without members? | The coordinator, which has it on record, and reminds the leader every 2 s | A new leader asks every coordinator. That costs each election, and nearly always finds nothing. |
| | | The coordinator writes the letters. It has no records to copy. |
| A reset back behind an owed letter | It is refused. | The record is both new and dead. That needs a new stored form, for a wait that is milliseconds unless the topic is missing. |
| A deletion | It is refused, if the coordinator knows of a topic for letters. Only DeleteGroups asks that without a read index, since consumer groups use it too. | It waits. A client's time-out would end it without a reason. |
| | | It is refused for any dead record. A member that rejects and closes would race with the next command, even without letters. |
| A cut link | The other way after 5 s, and then the way that works | Both ways at once, as saves go. Every letter to a slow leader would be written twice. |
| A copy that is not allowed | A letter with only its headers | The letter waits. A user who leaves the company would stop the queue. |

**The cost.** A rejection is saved twice, and needs a controller before it stops counting towards the limit of locks. Its acknowledgement waits for neither.
