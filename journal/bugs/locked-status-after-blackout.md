# locked-status-after-blackout

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the operator's tools, at `4cce615`.

**How it showed.** With `--sasl`, a broker that had restarted and found no controller hung up on every user but `admin`, so nobody else could ask whom it waited for.

**The cause.** Until it has registered, a broker does not judge by the users on its disk, which may be old. That is on purpose: a deleted user would get in, and a new one would be refused, on which clients give up for good.

**The first idea.** Such a login could be admitted for the status alone, until the broker has registered. That shows the names of topics to a user whose right may have been taken back, we thought.

**The fix.** That worry was wrong: a broker that has not registered builds its status from a blank image, which names no topic. It now checks logins, and the right to describe the cluster, against the metadata on its disk.
Such a login gets the status and nothing else. A password that does not fit is answered by hanging up, as before, since it may be newer than the disk. Once the broker has registered, it closes those whose passwords no longer hold.
The case of this name and `login::a_user_of_unconfirmed_metadata_learns_the_status_and_changes_nothing` hold it.

**The cost.** A user who was deleted since the disk's last entry can learn whom the broker waits for. `shoal gone` still needs `admin` there, since an old password must not be able to give up data.
