# Seals that a writer cannot make

## The problem

A record's value may hold a whole Kafka batch. Behind a damaged header a scan tried every byte, and believed any batch whose seal fitted. That seal was a CRC of the header, the position and the file's number,
so [whoever knew the number could make one](bugs/seal-of-a-known-file-can-be-forged.md). `shoal losses read` [looked at no seal at all](bugs/lost-file-shows-a-hidden-batch.md), and needed no attacker.
An independent check of 0.4.0 proposed a keyed hash for new segments, and no search in older ones.

## The hash

Each line is the time for one seal of a position and 21 bytes, in a loop over 2 million headers, nine times, on a busy machine. The last column adds the checksum of a batch of 161 bytes, which every read also takes.

| Hash | Best, median, worst, ns | With the batch's checksum, ns |
|---|--:|--:|
| The former CRC | 12.0, 13.6, 14.9 | 25.1, 25.3, 26.1 |
| **SipHash-1-3** | 13.7, 14.4, 16.8 | 26.1, 26.1, 31.2 |
| SipHash-2-4 | 21.5, 23.0, 24.2 | |
| Keyed BLAKE3, which we already had | 84.6, 84.9, 87.1 | |

The guess was that any keyed hash would cost 10 ns more than the CRC. It costs 1 ns a batch, because the CRC's library spends most of its time on choosing a way for so few bytes.
SipHash-1-3 has less margin than 2-4, but no client ever sees a seal. A CRC with a secret would rest on that alone: it is linear, so one `.damaged` file that was handed to a user would give away the rest of its segment.
A batch takes 4 bytes more, and a segment 34. No run of whole brokers was timed.

## Where the key is

| Place | For |
|---|---|
| The checkpoint, and the journal's entry that adopts a transfer | Every scan. It reads nothing more, and damage to a file's first bytes costs nothing. |
| The file's first bytes, with a position | A file that no checkpoint names any more. The lost end of a segment gets such a preamble too. |

Keys are drawn from a secret that each run gets from the system, so the store stays a state machine. A segment gets one only once its folder bears the mark of version 12.
The cluster's version would not do: a compaction could write a segment into a folder that 0.4.0 still opens, and a start writes segments before it knows the version.

`storage/src/seal.rs` knows only a key, a position and a header, so that files which many logs share can use it.

## Older segments

They cannot be searched, as the bug's file shows. To go on at the next point of the index, as proposed, would make one flipped bit cost 64 KiB of sound records in every segment that users have today. Three things narrow that:

- **One wrong byte is located.** At a known boundary, each of the 6,375 one-byte changes of the seal and its header is tried. If just one fits, the length is known. Which one fits depends on the damage and not on the data. So rot still costs one batch.
- **Holes.** A repair leaves 65 unwritten bytes for offsets that nobody has, and relied on the search. New holes get a point behind them. One of 0.4.0 is known by its zeros, unless a sector ends near it, where a lost sector and a crafted record could look the same. That is one hole in twenty, by arithmetic.
- **Pointers.** The proposal overlooked that 64 KiB of a segment may be 850 pointers to large batches, and that a `.damaged` file had only the batches of pointers before the damage. It now gets those of all that were passed.

Tried and dropped: searching a segment that holds only pointers. The test's segment of large batches had two of 30 in itself, since a checkpoint and a first frame keep some out of shared files.

**The cost** falls on wider damage to a header in a segment from before version 12. The batches up to the next point count as damaged, and without an index all the rest of the segment.
A peer mends that. With one copy they stay in the segment, or in a `.damaged` file once they are skipped, which `shoal losses read --unverified` now prints.

## Lost files

| File | Verified |
|---|---|
| A segment or its end, with a preamble | Every batch whose seal fits |
| An older one | The batches that follow each other from its first byte |
| Frames of the journal | Those in whole frames |
| A checkpoint, a `.damaged` file | None |

The command prints the verified batches. It counts the others, ends with 1, and prints them with `--unverified`. A marker that is not verified decides no transaction without that flag.
