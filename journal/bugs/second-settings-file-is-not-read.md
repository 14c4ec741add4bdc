# second-settings-file-is-not-read

**Status:** fixed. **Kind:** D.

**Found by:** an independent check, on real processes. 0.3.0 has it too.

**How it showed.** The file of `--config` named another in `SHOAL_CONFIG`, which demanded logins. The broker started without them, and a stranger created a topic. A second `--config` was ignored as silently.

**Cause.** Only the first file was read, and `SHOAL_CONFIG` passed for a setting like any other.

**Fix.** Both are refused, with what to do.

**Tests.** The case, and `a_second_file_is_refused_however_it_is_named`.

**Cost.** A broker whose file has such a line does not start until it is removed.
