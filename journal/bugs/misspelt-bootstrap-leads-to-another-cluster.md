# misspelt-bootstrap-leads-to-another-cluster

**Status:** open, no time. **Kind:** A.

**Feature:** admin. **Title:** A misspelt `bootstrap.servers` leads to another cluster.

**What is left:** If a file of `--command-config` has a slip such as `boostrap.servers`, the command warns and acts on the cluster of `SHOAL_BOOTSTRAP`. Unset that variable, or give `--bootstrap`.

**Met:** in one fault.

**Test:** `misspelt-bootstrap-leads-to-another-cluster`.

**Found by:** an independent check of the fixes to the commands.

**How it showed.** The file named staging by `boostrap.servers`, and had a `security.protocol`. `shoal topic delete orders --yes` deleted production's topic and ended as usual, after one line of warning. The guide says that a file which misspells that name is refused. It breaks Q51 and N4. With the missing letter the case holds.

**The cause.** `brokers` in `client_properties.rs` looks for the exact letters `bootstrapserver` or `brokerlist`, so it catches only slips of case and punctuation. Any other file counts as one that names no brokers. By reading, so does one with Kafka's `bootstrap.controllers`.
