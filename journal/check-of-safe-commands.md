# A check of the fixes to the commands

An independent check of [safe plans](safe-plans.md), of `--command-config`, `produce` and the refusals of zero and of stars, and of requests with several deletions.

## Found

Each failed in at least two runs, and holds in its control. The first two are new since 0.5.0.

- [records-that-are-written-again-lose-their-carriage-returns](bugs/records-that-are-written-again-lose-their-carriage-returns.md)
- [large-apply-fences-itself](bugs/large-apply-fences-itself.md)
- [misspelt-bootstrap-leads-to-another-cluster](bugs/misspelt-bootstrap-leads-to-another-cluster.md)
- [zero-hours-empty-topics-amid-an-upgrade](bugs/zero-hours-empty-topics-amid-an-upgrade.md)
- [starred-prefix-of-groups-denies-nothing](bugs/starred-prefix-of-groups-denies-nothing.md)
- [growth-of-two-topics-is-called-invalid](bugs/growth-of-two-topics-is-called-invalid.md)

## What held

Each of these ran once, on real processes, by scripts that are not kept.

| What ran | Result |
|---|---|
| Three operators applied three files at random for a minute, to 31 topics, the settings and ACLs. 40 runs were killed, and the controller was killed or paused 7 times. | None of 1,029 exports showed a mixture that deletes or grants, and no record went. Only one run met the controller's fence. |
| One operator did so for 40 s with one new broker beside two of 0.5.0, one of them the controller. 11 runs were killed. | The same, in 687 exports |
| Java made, grew and deleted three topics in each call, 366 times, while other clients made and deleted two of them. | Every answer about Java's own topic was right. One creation of a shared topic got POLICY_VIOLATION. |
| 60 random sets of ACLs and quotas, with stars, prefixes and hosts, were applied in turn. | `diff` was empty after each. |
| A user with rights on one prefix ran `export`, `diff` and `apply`. | It changed only its own topic. |
| 51 variants of a cluster's file and of librdkafka's, as editors and people write them | None was misread. |
| Zero as `0d` and `-0`, and in a file | Refused |

## The changed tests

These were read, and not run. Those that now expect to fail pin the same outcome as before, with these exceptions.

- **`before_version_12_too_a_log_without_its_history_finds_the_objects_before_a_lost_last_one` is looser.** It demanded that just 0..30 be called missing. Now any range but 20..30 gives the expected words, even one that hides the real loss.
  It also panics inside its story, so the audit no longer runs. The others use `harm()` for that.
- **The way back to 0.4.0 has left the cases that every run includes.** `upgrade-from-the-last-release-is-undone` now uses 0.5.0, and the journey from 0.4.0 is not marked `ci`. The guide still upgrades from version 11.
- **`raise-waits-for-every-broker` and the scripts of `upgrades.rs` moved from 11 to 12, and kept no twin.** So they no longer check that a raise waits for a broker of 0.4.0, that it leaves a raised folder alone, or that no folder is marked `format.12` early.
- **A fifth of the seeds begin at version 11,** where two fifths did. The other fifth now tell another story.
- `every-disk-goes-back` would now pass if the loss raised an alarm. That is its aim, and the loss of today is still pinned at 10 records.
- `restless-producer-of-kafka-stops-cuts` does not look at `FAULT`, so it now fails with `CONTROL=1`.

The journey is stricter: from 0.5.0 it excuses no failed job.

## Leads

- A zero that 0.5.0 stored behind another unit, as `log.retention.hours=0` behind `log.retention.ms`, comes into force when the other is unset. Only a new zero is refused.
- `refuse_whole` copies NOT_CONTROLLER to the withheld steps before it turns the fenced ones into POLICY_VIOLATION. If one step of the first round gets through and another does not, Java would still repeat all.
- CreateAcls is not unrepeatable, so its repeat could grant again what was revoked between the two tries.
- The pins of an interrupted `apply` stay as topics' own configs, and `shoal settings set` then does not reach those topics.
- A quota with an empty `client_id` passes the check ahead, and is refused midway. That was seen once.
- A file of librdkafka's with a line such as `[default]` is now refused.

## What became of it

All six bugs are fixed, and so is the lead in `refuse_whole`. The script of version 11's lost history demands its exact range and its audit again, and both cases of rolling upgrades have a twin from 0.4.0.
The scripts of `upgrades.rs` begin at the last release, as they always have. Two seeds in five still begin at an older version, half of them at 11 and half at 12.
