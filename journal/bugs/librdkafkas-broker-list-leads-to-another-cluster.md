# librdkafkas-broker-list-leads-to-another-cluster

**Status:** open, no time. **Kind:** A.

**Feature:** admin. **Title:** `--command-config` can act on another cluster.

**What is left:** `--command-config` ignores librdkafka's `metadata.broker.list`, and acts on the cluster of `SHOAL_BOOTSTRAP`. Write `bootstrap.servers`.

**Met:** in one fault.

**Test:** `librdkafkas-broker-list-leads-to-another-cluster`.

**Found by:** an independent check of 0.5.0.

**How it showed.** The file named staging, and production lost its topic. It breaks Q51.

**The cause,** by reading. `translate` does not know that name, and the command falls back without a word.

**A fix to try.** Read that name, and refuse near misses.
