# upgrade-never-run

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

**How it showed.** The way from the folders of `51b49a6` (format 6) to today's had only unit tests, no mixed cluster had been run, and a broker exits on a kind of record that it does not know.

**What was run.** `cases/upgrade OLD NEW` founds five brokers with the old binary, and gives them plain, large, compacted, single and paired topics, a deleted topic, a raised start, committed offsets, settings and a quota.
With logins they also have users and ACLs, and without them five batches of a producer that are sent again afterwards. One idempotent librdkafka producer writes all through the story, so that writes are in flight at
every stop. Afterwards each acknowledged record must be at its offset, once, also after each broker has been restarted in turn, and every other fact must be as it was.

| Story, from `51b49a6` to `eaaf552` | Records | Verdict |
|---|--:|---|
| All are stopped at once | 13,183 | holds |
| They are stopped one by one | 15,113 | holds |
| All are killed, without and with logins | 12,873 and 12,158 | holds |
| All are killed, and so are the first four starts of the new binary | 13,583 | holds |
| They are replaced one by one, so that the cluster is mixed for over 30 s, without and with logins | 25,048 and 25,248 | holds: old and new refuse each other, and the new broker says why |
| The old binary is started on upgraded folders, with logins | 14,538 | holds: it exits, says why, and changes no byte |

With the folders of `a6a1108`, the new binary exits, says why and changes no byte, and the old one then still has its 13,763 records. Each story ran once.
To format 8, three stories from `51b49a6` (killed with logins, stopped at once, mixed) and three from `eaaf552` (killed, mixed with logins, the way back) held too. A mixed cluster is two clusters that cannot reach each other, so partitions refuse writes until the last broker is replaced.

**The record that is too new.** Skipping it is no fix, since the brokers' images would differ from then on, and the record may be the one that takes a right away. The old expected failure asked for just that, and
is replaced. The hole was rather that nothing tied a new kind of record to a new version of the peer protocol. That version is now derived from the folder's format, and
`a_new_kind_of_record_comes_with_a_new_format` fails until a new kind has raised the format. So a broker is refused, at the door or at its start, before it can meet such a record.
A new variant inside an old record, a new message, or a new kind of entry in a log must still be noticed by whoever adds it.

**The test in CI.** `upgrade::a_folder_of_format_6_keeps_its_records_offsets_settings_and_users` starts twice on a folder that `51b49a6` left when it was killed, and compares what both versions show of it. Another does so with a folder of `eaaf552`.
The upgrade had no fault, so we did not see this test fail for one.

**The cost.** An upgrade to another format stops the whole cluster, and there is no way back.
