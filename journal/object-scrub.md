# Objects are scrubbed by the tier's clock

## The problem

[A lost object](bugs/lost-object-is-called-healthy.md) was missed only by a reader, perhaps after the store's own versions of it had expired.

## The options

Only the last was built, so there are no numbers to compare.

| Option | Against it |
|---|---|
| Only list the objects | It misses a corrupt one. |
| Each leader begins at the tier's start | Leaders change more often than every three days, so the later objects would never be read. |
| A bookmark in the metadata | A record for each object that is read, and a new format. |
| The position follows from the tier's clock | What a leader was late with is skipped for one lap, if it is replaced before it has caught up. |

The tier's clock counts running time and never leaps, so an outage skips nothing. Each partition's laps are shifted by a hash of its folder, and a new leader begins 15 s back.
It only lists the object in whose middle it begins. Otherwise the loss of a rack would set off the reading of one object for each partition that moved.

A job comes to an object as a reader does, and believes bad news only with the marker. A broker runs two at a time.

## Wrong guesses

- The period was first taken from each partition's metadata, which a change of the cluster's settings does not touch.
- Local copies were first kept only from a bad object's first known offset. A lap that begins inside a missing object cannot know where that began, and a script saw its first records trimmed.
