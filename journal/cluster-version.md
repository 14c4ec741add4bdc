# The cluster version

**The problem.** One number, `FORMAT`, was both the folder's mark and the greeting's version, and the mark was set at every start. So
each new kind of record meant stopping the whole cluster, with no way back. A review had also put `cfeff3c` beside a newer binary. It froze its
metadata on an unknown record and blamed its hardware, joined after a raise and was given leaderships, and advised emptying a sound folder.

## The rules

1. A broker registers only if it supports the active version, and that is raised only to one that every broker on record supports.
   The controller decides both, so whoever is registered can read whatever is sent to it. The simulator checks this on every image.
2. Each control message begins with its sender's active version. A broker that hears of a later one than it supports exits.
3. A folder is marked by the first write after the raise, before that write's bytes: one rename and one sync of the folder.
4. Bytes with the right checksum are never damage. If they do not decode, the broker does not start.

They cost a 4-byte record for each registration and in each snapshot, one comparison for each write of the journal, and a search of the table of APIs
for each request, in which Produce is first. None of that was timed.

## Options

| Question | Chosen | Not chosen, and why (reasoning only; none was built) |
|---|---|---|
| Where peers learn versions | The envelope's first byte, which was a constant. The greeting stays at 9. | The review's spare bits of the greeting. A connection outlives a raise, so the server would need to be told of it and close some, and the simulator runs no handshake. |
| How a snapshot grows | It ends with ordinary records, which set the fields that its frozen part skips. A record of version 10 can be there only after the raise. | A field after each other at the end: three changes of one day each wanted the last place. A version in a thread-local, read by each field's codec: hidden state in every decode. |
| Whether a last field is absent | `or_default` asks postcard whether any byte is left, through the size hint of a one-element tuple. A test pins that. | `unwrap_or_default`, as before: any error became a default. |
| Whether a broker that is down counts | Yes. It must be upgraded or drained. | Otherwise a raise could shut out the only copy of a partition. |
| Pinning encodings | A list of every encoded type's fields and variants, read from the source (`xtask/tests/layouts.txt`), beside the records' checksums, the bytes of foreign types and the old folders. | Samples by hand for over 130 types: nothing notices a variant that has none. |
| Pinning the compiler | `cargo xtask package` takes only 1.95.0. | `rust-toolchain.toml`: the build machines' image has that compiler as "stable", and can download none. |
| A static binary | glibc with `crt-static`, held to its built-in resolvers. | musl: its standard library was not to be had, so it is untried. It would be rid of the LGPL. |

A first guess was that the metadata folder must be marked before a voter stores the raise itself. It need not: `VersionRaised` is a record of
version 9, and every newer entry lies behind it, so an old binary stops there. Only snapshots and the other files need the mark.

## What was run

| Run | Result |
|---|---|
| `cases/upgrade next-version`, with and without logins: five brokers, this binary and one built for 9 to 10; forward, back, forward and the raise, with four kills | 20,488 and 19,158 records, no failed write. The first run with logins failed by the story's own mistake: its old newcomer lacked `--sasl`, and exited for that. |
| `cases/upgrade` from `cfeff3c`: `killed-twice+logins`, `rolling`, `way-back`, `one-by-one` | All hold, with 12,468 to 26,848 records. |
| Seeds 0..1500, with upgrades and raises among the faults | All pass. In a first run 6 of 600 failed, since the new check judged an exit by the binary that was installed, and not by the one that ran. Those 600 had 17 raises. |
| Four planted bugs, one for each rule | Each fails its test. |
| The Debian package (7.0 MB), installed with `dpkg` | It makes its user, and its demo checks 161,647 records. Its unit has not run under systemd. |

## What remained before the first release

- Version 10 has no bytes of its own yet, so mixed clusters have shown the procedure, and no translation. Nothing but review keeps a new
  record from being written too soon; the first one should bring a `Record::since`, which `Draft::push` asserts.
- A new cluster begins at 9, whatever its binary supports. Once there is a 10, `shoal init` should raise it.
- Links carry no version. Brokers learn of a raise at different times, so a session that changes its protocol must say so when it opens.
- Most stored types are still the live ones: `Image`, `Broker`, `Topic`, the state of a log, and groups' values. Only lineages, configs and
  evicted producers have types of their own. The list of layouts sees neither type aliases nor the inside of a codec written by hand, and
  foca's messages and the seals are not pinned.
- Formats 6 to 8 need no rewriting, so a power cut can catch only the rename of a mark. That is tested on the simulated disk; real
  processes were only killed.
- The p99 of a rolling upgrade was not measured, and no consumer group ran through one.

## Release 0.2.0, and version 10

0.2.0 (`a6b4b4ee`) was cut on a line of its own, with the fixes of the last losses and without the setting for one round. Transactions, tiered topics and mirrors grew beside it, behind version 10.
Two lines cost four merges with conflicts. One was the order of two new records, which would have changed the bytes of the release had it been resolved the other way.

| Question | Chosen | Not chosen, and why (reasoning only) |
|---|---|---|
| Where a new cluster begins | The founder writes its binary's newest version into the first state. | `shoal init` raises it afterwards: a cluster of one has no such command, and there would be a moment at version 9. The price is that older seeds beside a newer founder exit, and say why. |
| Where CI gets the last release | It builds that commit from the history, in the tests' profile. | A binary in the repository, or a download: large, and for one architecture. The price is that the tests need a clone with its history. |
| What keeps a record from being written too soon | `Record::since`, which `Draft::push` asserts. A quarter of the seeds begin at version 9, and may be raised amid the faults. | |
| What keeps released bytes as they are | A test compares the list of layouts with the release's own. Each type may only grow at its end. | Types of their own for all that is stored: some 130 copies, each with its conversion. |

That test failed on its first day, on a new table of producers in place of a B-tree. The bytes were the same, which a test of that table shows, so the pair is listed as an exception. The tests of upgrades were seen to
fail too, against a stand-in for the release whose metadata had since changed: the mixed cluster never became whole.

Most stored types are still the live ones, and the layouts still see neither aliases nor the inside of a codec that is written by hand. The simulator's old brokers are the present code held to version 9, so only the
tests on real processes run the release itself. The release's own commit has not been through the whole suite: the merge of its line had, but for tests of later features.

## Tests that were replaced

- `a_new_kind_of_record_comes_with_a_new_format` went with the rule that it held. `there_is_no_further_kind_of_record` and the layouts fail on a new kind.
- `a_snapshot_keeps_the_date_and_one_that_ends_before_it_is_read` became `a_snapshot_may_end_where_older_formats_did_and_nowhere_else`, which tries every length.

## Installed outside the checkout

At `4990fe00`, the Debian package of `cargo xtask package` was installed with `dpkg`, and the binary of `cargo install --git` beside it. Each ran `shoal demo` on a busy machine, and checked 161,687 and 162,303 records with none failed or lost.

## Stored forms and golden bytes

Two gaps were left above: live types were stored as they stood, and the list of layouts saw neither aliases nor codecs written by hand.

| Question | Chosen | Not chosen, and why (reasoning only) |
|---|---|---|
| Which types stand apart | The 14 that had live state, which `#[serde(skip)]` had marked. `stored_form!` lists what each stores, and the test of layouts now refuses that attribute. The other 230 are plain values: messages, records and their parts. Some of those, such as `Partition`, are also held in memory as they are. | A twin for every plain value. It would have the same fields, and a conversion that does nothing. |
| Who writes the samples | Nobody. A deserializer invents whatever the real decoder asks for, from the field's name, once for each variant. The real encoder must give the same bytes back. | `serde-reflection`: it keeps types by their bare names, and we have three called `Message`. It also pins a schema, and no bytes. |

That pins about 610 types and variants, foca's messages among them. The first run overflowed the stack, since a request can contain a request: an enum within itself now takes its first variant.
The test that each listed type has bytes found one root that we had forgotten, a frame of the quorum's log.

The same sampler was run once on the source of 0.2.0. Of its 681 lines of bytes, 680 are the same today. The other is the checkpoint, which begins with the same bytes and has grown at its end.
Two planted faults each failed the test: two fields of one type that changed places, and a time that a codec written by hand stored with its sign. The list of layouts does not see the second.
The seals and the handshake are still pinned only by the upgrade from the release's own binary.
