# acl-remove-takes-both

**Status:** fixed. **Kind:** D.

**Found by:** the survey of `a6a1108`, by reading.

Seen by reading: `shoal acl remove` took an allow and a deny away together, so taking a right back could lift a denial.
It now removes one kind only. If both are written just so, it refuses until `--only allow` or `--only deny` says which.

The transcript `access.txt` shows it. It was not run without the fix.
