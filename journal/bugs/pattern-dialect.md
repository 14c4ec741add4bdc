# pattern-dialect

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the clients.

In the consumer protocol, patterns that Kafka takes got INVALID_REGULAR_EXPRESSION, such as `app[\w-.]+` and what Java's `Pattern.quote` makes. Java's `poll` then threw.

**The cause.** Kafka reads a pattern with RE2/J, and Shoal read it in the syntax of Rust's `regex`. That has no `\Q…\E` or octal escapes, and takes no dash after a class such as `\w`, nor a literal brace. It also reads `&&` and `[` within a class as operators.

**The fix.** `groups/src/consumer/dialect.rs` rewrites those before the pattern is compiled.

**The tests.** The case failed before the fix, and holds with it. `patterns::a_pattern_means_what_it_does_to_kafka` has more patterns. What they should match was taken from RE2's syntax, and not from a run of Kafka.

**The cost.** A pattern that relied on Rust's operators within a class now means what it does to Kafka.
