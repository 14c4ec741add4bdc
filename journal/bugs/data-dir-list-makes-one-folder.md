# data-dir-list-makes-one-folder

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of `cfeff3c`.

`--data-dir /a,/b`, written as Kafka's `log.dirs` is, made one folder under a new `/a,`, and so on neither disk. A path with a comma is now refused unless that folder exists. The test is `bad_starts::a_list_of_data_folders`.
