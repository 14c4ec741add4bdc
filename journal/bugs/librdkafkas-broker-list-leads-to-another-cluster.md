# librdkafkas-broker-list-leads-to-another-cluster

**Status:** fixed. **Kind:** A.

**The bug,** in 0.5.0. `--command-config` ignores librdkafka's `metadata.broker.list`, and acts on the cluster of `SHOAL_BOOTSTRAP`.

**Found by:** an independent check of 0.5.0.

**How it showed.** The file named staging, and production lost its topic. It breaks Q51.

**The cause.** `translate` knew only `bootstrap.servers`, and passed over every other name.

**The fix.** It reads both names. A file is refused if they differ, are empty, or are nearly written, as with another case, a prefix or a no-break space. A byte-order mark is dropped. If a file names no brokers and the variable does, the command says so.

**The test.** `a_file_that_means_to_name_its_brokers_leads_to_them_or_is_refused`. The case of this name fails on 0.5.0.

**The cost.** A file with only `producer.bootstrap.servers` is now refused.

A file with only a login is how Kafka's tools are mostly used, so that is not refused.
