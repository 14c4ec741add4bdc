# renamed-librdkafka-hangs-after-a-blackout

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**How it showed.** A transactional producer with another `client.software.name` and version committed nothing for 30 s after a blackout, in a Healthy cluster. Under its own name it went on.

**The cause.** [The hang-ups that free it](librdkafka-hangs-after-a-blackout.md) were only for a client that named the library.

**The fix.** A client of an unknown name is also taken for it if it adds to a transaction in version 0, which no setting changes.

**The tests.** The case, and `under_another_name_it_is_known_by_its_version`.

**The cost.** Another library that does so is hung up on if its offsets take over 1.5 s. [Several proxies](transactional-producer-hangs-behind-proxies.md) still hide the producer.
