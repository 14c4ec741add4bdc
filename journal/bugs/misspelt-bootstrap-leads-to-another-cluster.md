# misspelt-bootstrap-leads-to-another-cluster

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes to the commands.

**How it showed.** The file named staging by `boostrap.servers`, and had a `security.protocol`. `shoal topic delete orders --yes` deleted production's topic and ended as usual, after one line of warning. The guide says that a file which misspells that name is refused. It breaks Q51 and N4. With the missing letter the case holds.

**The cause.** `brokers` in `client_properties.rs` looks for the exact letters `bootstrapserver` or `brokerlist`, so it catches only slips of case and punctuation. Any other file counts as one that names no brokers. By reading, so does one with Kafka's `bootstrap.controllers`.

**The fix.** A file that names no brokers is refused if a name is within three edits of one that would, or any value is a list of addresses, unless `--bootstrap` is given. `a_file_that_means_to_name_its_brokers_leads_to_them_or_is_refused` has both forms, and the case of this name failed before.
