# data-folder-is-open-to-all

**Status:** open, no time. **Kind:** D.

**What is left:** Outside the systemd unit, the data folder has the umask's rights, so local users can read records and credentials.

**Met:** in one fault.

**Test:** `data-folder-is-open-to-all`.

**Found by:** an independent check of 0.3.0.

- `data-folder-is-open-to-all`: A broker makes its own folder, under the usual umask. On 0.3.0 it says: "any user of the machine can read 8 of its files"

**Cause:** The data folder, with records and SCRAM credentials, has the umask's rights. The systemd unit closes it, but a start by hand and the Dockerfile do not.

**A fix to try:** Modes 0700 and 0600, as backups' folders now have.

No fix has been tried.
