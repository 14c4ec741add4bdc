# few-files

**Status:** fixed. **Kind:** C, D.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

With a limit of 1,024 open files, a stranger's idle connections to the three ports took them all, and the broker exited at its next metadata snapshot, blaming its disk.
Each port had chosen its own share, and they added up to more than the limit.

There is now one budget (`server/src/open_files.rs`). Logs, metadata, peers, handshakes, HTTP and bursts of accepts are set aside first, and clients get the rest. A lobby hands the data thread
at most 32 clients ahead, where there was no bound. A metadata write that can open no file is tried again, as on a full disk, and is reported as one.

The tests are `the_shares_never_add_up_to_more_than_the_limit` and `a_write_that_could_open_no_file_is_tried_again`. Both failed without their fixes. The case failed, and holds.
A broker with TLS and 1,024 files now takes about 300 clients where it took 768, and one with 20,000 about 14,400 where it took 15,000. From 65,536 files on nothing changes.
Connections to other brokers have a sixteenth of the files set aside and are not held to it, so a large cluster still needs a high limit.
