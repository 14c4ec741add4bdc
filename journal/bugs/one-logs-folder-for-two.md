# one-logs-folder-for-two

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

Two new brokers started together on one `logs` volume, and overwrote each other's write-ahead log. The lock lay beside `logs`, and the owner was checked long before it was claimed.

A broker now locks the folders `logs` and `metadata` themselves, before it writes anything (`server/src/folder.rs`). The lock leaves no file, and holds by whatever path the folder is reached.
It does not reach another machine that mounts the same folder. So a claim also looks for another broker's name after it has made its own, and the later of the two then exits. We have not tried a network file system.

The tests are `a_volume_that_another_broker_has_under_another_path` (`processes/bad_starts.rs`) and `of_two_brokers_that_claim_one_folder_the_later_is_refused`. We saw the second fail without the fix.
The case failed before, and holds. The fix costs nothing.
