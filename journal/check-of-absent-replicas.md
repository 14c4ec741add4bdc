# An independent check of the wait for absent replicas

It was made on real processes, by a model that had written the voters' half and the command, but not this half. Each story ran once, on a busy machine. Most used eight brokers, with the three replicas on those without a vote.
No story lost a record or gave a wrong answer.

| Story | Outcome |
|---|---|
| A paused broker is said to be gone, and resumes. It is lost again beside two disks from snapshots. | They waited for it. |
| Two replicas are put back by one record, with no reboot, and are restarted twice. | They waited. |
| One replica dies a second before the others, which return from snapshots. | They waited. Once it was back, only `force-leader` ended the wait, and kept every record. |
| All three crash, and the first to return has lost its segment files but kept its memo. | Every record was served once the others were back. |
| Three brokers stop cleanly in turn and reboot, and the first or the last stays away. | The status named the command, and writes followed it. |
| Two brokers of three reboot in turn, twice each, beside a dead third. | No operator was needed. |
| The awaited broker returns empty. | Healthy by itself. |
| The wait is set to 0, -5, `3s`, nothing, and 2^63 - 1. | Bad values were refused clearly, and the largest stopped no broker. |
| Four drills of the storm, under load. | All 55,544 acknowledged writes stayed. |

## Found

All concern advice.

- After `shoal gone`, a partition whose in-sync replicas are all gone still says that it waits for them to return. The command claimed success. It now adds that partitions still lack a leader.
- With every replica back and the good one out of sync, the status says "Start the missing brokers", though none is missing.
- Draining the awaited broker fails with a pointer to `force-leader`, where `shoal gone` would do without an alarm.

## The tests that were twinned

This is by reading their changes. The scripts, the controller's tests and the fault tests keep their stories, limits and assertions, under the setting and under the defaults. They are as strict as before, with these remarks:

- Some use a wait other than 3000 ms, to match what they demanded before: none, or 5 s. `a_disk_restored_from_a_clean_stop_is_not_elected` uses 30 s. The setting gives up more than the old rule did, since one restarted copy may now lead alone.
- The scripts' operator gives up whoever the status names, so a twin cannot show that a wait was needless. `absentees.rs` has the stories in which there must be none.
- The simulator drops the memo of the logs at each start unless it is told to keep it. That keeps the old scripts' crashes as harsh as they were, but only two scripts and 60% of the seeds restart as a real process does.
