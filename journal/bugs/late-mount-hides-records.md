# late-mount-hides-records

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of `cfeff3c`.

A broker that was running when its disk was mounted went on in the folder beneath, without a word. It could do so for months, and its next start found none of that.

A thread now compares each folder with its path twice a second. If they differ, the broker hands over and exits with an error that says where its files are. Its next start is on a disk that the cluster knows to be another, so its copies are
rebuilt, or their partitions wait and say so. A check at every sync would have cost each write a system call, and would not have covered what was stored before the mount. Going on with a warning would have left the records where no start finds them.

**A test was replaced.** `a_disk_that_is_mounted_under_a_running_broker_is_not_written_to` wrote through the brokers after the mount, which they no longer allow. Its successor, `a_disk_that_is_mounted_under_a_running_broker_stops_it_and_is_not_written_to`,
writes the same before the mount. It still demands that the mounted files are untouched and their records whole, and also that each broker exits and the hidden records can be read again. `a_folder_that_takes_our_folders_path_is_left_alone` covers writes after a mount.
