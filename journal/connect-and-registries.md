# Connect, a schema registry, and leaders in every zone

## What a test can hold

We wanted Connect and a real registry in CI, against a cluster with TLS, logins and ACLs.

| Program | Outcome |
|---|---|
| Kafka Connect 4.4, with its file connectors | In CI, in 21 s. The test takes its rights and properties from the guide, so the guide cannot go stale. It passed at the first try. |
| Karapace 6.2.4 | It is not on PyPI, and the fork of `buf` that its formatter needs could not be had. So no test can fetch it. It ran once by hand from source, with a formatter that aborts if called, and it was never called. |
| Apicurio | Its application's jars could not be had either. |

By hand, Karapace registered Avro and Protobuf schemas, refused an incompatible one, went on at the first try after its topic's leader was killed, and had everything after its own restart.
We first gave it only its topic and its group, and every registration timed out with nothing in its log to say why. Its reader makes up a group's name at each start. The broker's audit line named that group at once.

That run also showed that `shoal init` can return a moment before the brokers listen for clients, so a script's next command gets "connection refused".

## A leader of each topic in every zone

`partitioner.rack.aware` keeps a producer's records without keys in its zone, if the topic has a leader there. Leaders were dealt to the brokers that led least, which can miss a zone even with three partitions.

| Option | Outcome |
|---|---|
| Deal one leader to each rack first, always | Not run. A test demands that brokers' leaders differ by at most one in any layout, and a rack of one broker would lead a part of every topic. |
| The same, only among racks of equal size | **Chosen.** The property tests of evenness hold unchanged. Balancing by count keeps a zone's last leader of a topic. |
| Also mend topics that lack one, and bind balancing by load | Not built. It would move leaders in a cluster that is well, and could keep a hot partition on a full broker. |
