import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.StringDeserializer;

/** SERVERS. Members of the consumer group g. It takes `start NAME PROTOCOL INSTANCE` and `stop NAME` as lines of input. */
public class Members {
    static final Set<String> stopped = ConcurrentHashMap.newKeySet();

    public static void main(String[] words) {
        for (var lines = new Scanner(System.in); lines.hasNextLine(); ) {
            var order = lines.nextLine().split(" ");
            if (order[0].equals("stop")) stopped.add(order[1]);
            else new Thread(() -> work(words[0], order[1], order[2], order[3])).start();
        }
        System.exit(0);
    }

    static void say(String name, String what) {
        System.out.println(System.currentTimeMillis() + " " + name + " " + what.replace('\n', ' '));
    }

    static void work(String servers, String name, String kind, String instance) {
        var settings = new HashMap<String, Object>(Map.of("bootstrap.servers", servers, "group.id", "g", "client.id", name,
            "enable.auto.commit", false, "auto.offset.reset", "earliest", "metadata.max.age.ms", 3000, "max.poll.interval.ms", 3 * Integer.getInteger("session", 10000)));
        if (!instance.equals("-")) settings.put("group.instance.id", instance);
        if (kind.equals("consumer")) settings.put("group.protocol", "consumer");
        else settings.putAll(Map.of("session.timeout.ms", Integer.getInteger("session", 10000), "heartbeat.interval.ms", 1000, "partition.assignment.strategy",
            kind.equals("range") ? RangeAssignor.class.getName() : CooperativeStickyAssignor.class.getName()));
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of("t"), new ConsumerRebalanceListener() {
                public void onPartitionsAssigned(Collection<TopicPartition> all) { all.forEach(it -> say(name, "gets " + it.partition())); }
                public void onPartitionsRevoked(Collection<TopicPartition> all) { all.forEach(it -> say(name, "gives " + it.partition())); }
                public void onPartitionsLost(Collection<TopicPartition> all) { all.forEach(it -> say(name, "loses " + it.partition())); }
            });
            while (!stopped.contains(name)) {
                var records = consumer.poll(Duration.ofMillis(100));
                if (records.isEmpty()) continue;
                var next = new HashMap<TopicPartition, OffsetAndMetadata>();
                for (var it : records.partitions()) {
                    var own = records.records(it);
                    long end = own.get(own.size() - 1).offset() + 1;
                    say(name, "reads " + it.partition() + " " + own.get(0).offset() + " " + end);
                    next.put(it, new OffsetAndMetadata(end));
                }
                try {
                    consumer.commitSync(next);
                    next.forEach((it, at) -> say(name, "commits " + it.partition() + " " + at.offset()));
                } catch (CommitFailedException | org.apache.kafka.common.errors.RebalanceInProgressException
                        | org.apache.kafka.common.errors.TimeoutException error) {
                    say(name, "refused " + error.getClass().getSimpleName());
                }
                Thread.sleep(50);
            }
        } catch (Throwable error) {
            say(name, "fails " + error);
        }
        say(name, "ends");
    }
}
