# stale-descriptions

**Status:** partly fixed. **Kind:** B.

**What is left:** A broker that reaches no controller describes configs, ACLs, users and quotas as it last knew them, which is wrong if it is only cut off. Nothing is lost. Check `shoal status` at that broker first. `operators::a_broker_that_reaches_no_controller_describes_no_old_config` shows it.

An independent check changed a retention, and a broker whose metadata was late went on describing the old one without an error.

These four requests now wait for an echo ([healthy-from-the-past](bug-healthy-from-the-past.md)). A broker that believes in a controller and
gets none within 2 s hangs up, so that the client asks another. `operators::a_broker_whose_metadata_is_late_describes_no_old_config` shows that.

The rest is a choice. Such a broker cannot tell being cut off from there being no controller at all, and if it refused, nobody could read a
setting during that outage. Kafka's brokers answer from their own metadata too.
