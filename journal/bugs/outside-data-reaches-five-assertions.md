# outside-data-reaches-five-assertions

**Status:** fixed. **Kind:** C.

**Found by:** an independent review of 0.5.0, by reading. None was seen in a run.

| Where | What could end the process | Now |
|---|---|---|
| `with_tombstones` | A mirror's source serves a thinned batch whose offsets do not rise, while a tombstone is owed. | The batch has no free offsets, and is copied as it is. A misplaced tombstone is an error. |
| `Scattered::resize` | A checkpoint has an extent beyond its segment's size. | Only the segment's own file is cut. |
| `State::adopt` | A peer reports a marker that is already on record. | The inquest leaves it out. |
| `Place::delete`, `Place::put` | A caller omits the check of a right. | The job fails, and the status says why. |
| `raise_serial` | A stamped change ends its own term. | There is no serial to raise. |

**The tests.** `a_batch_whose_offsets_do_not_rise_has_none_free`, for the only one to which the review found a whole path. The other four have none. The review's other five assertions guard the brokers' own state, and stay.
