import java.time.Duration;
import java.util.*;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.*;

/** How long the Java client keeps records waiting. See ../README.md. */
public class Waits {
    static final Map<String, Object> QUICK = Map.of(
            "request.timeout.ms", 1000,
            "socket.connection.setup.timeout.ms", 300,
            "socket.connection.setup.timeout.max.ms", 1000,
            "retry.backoff.ms", 50,
            "retry.backoff.max.ms", 200);

    static volatile boolean writing = true;

    public static void main(String[] args) throws Exception {
        var settings = new HashMap<String, Object>(Map.of("bootstrap.servers", args[0]));
        if (args[1].equals("quick")) settings.putAll(QUICK);
        if (!args[2].equals("plaintext")) {
            settings.put("security.protocol", "SSL");
            settings.put("ssl.truststore.type", "PEM");
            settings.put("ssl.truststore.location", args[2]);
        }
        for (String client : Arrays.copyOfRange(args, 3, args.length)) {
            String[] words = client.split(":");
            String name = words[0], role = words[1], topic = words[2];
            var own = new HashMap<>(settings);
            own.put("client.id", name);
            boolean synchronous = role.endsWith("-sync");
            Runnable work = role.startsWith("write")
                    ? () -> write(own, name, topic, synchronous, Long.parseLong(words[3]))
                    : () -> read(own, name, topic, synchronous);
            new Thread(work).start();
        }
        System.in.read();
        writing = false;
    }

    static final long EPOCH_MS = System.currentTimeMillis() - System.nanoTime() / 1_000_000;

    static long nowMs() {
        return EPOCH_MS + System.nanoTime() / 1_000_000;
    }

    static void say(String name, String event, Object what) {
        System.out.println(name + " " + event + " " + nowMs() + " " + what);
    }

    static void write(Map<String, Object> settings, String name, String topic, boolean synchronous, long pauseMs) {
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        long due = nowMs() + ThreadLocalRandom.current().nextLong(pauseMs);
        for (; writing; due = pauseMs + (synchronous ? nowMs() : due)) {
            try {
                Thread.sleep(Math.max(due - nowMs(), 0));
                String key = name + "@" + due;
                say(name, "sent", key);
                var answer = producer.send(new ProducerRecord<>(topic, key, "freight"), (at, error) -> {
                    if (error == null) say(name, "written", key);
                    else say(name, "threw", key + " " + error);
                });
                if (synchronous) answer.get();
            } catch (Exception error) {
                say(name, "threw", error);
            }
        }
        producer.close();
    }

    static void read(Map<String, Object> settings, String name, String topic, boolean synchronous) {
        settings.put("group.id", name);
        settings.put("auto.offset.reset", "earliest");
        // A fetch may rightly wait for half a second.
        settings.replace("request.timeout.ms", 1500);
        if (synchronous) settings.put("enable.auto.commit", false);
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        consumer.subscribe(List.of(topic));
        while (true) {
            try {
                var records = consumer.poll(Duration.ofSeconds(1));
                records.forEach(record -> say(name, "read", record.key()));
                if (synchronous && !records.isEmpty()) consumer.commitSync();
            } catch (RuntimeException error) {
                say(name, "threw", error);
            }
        }
    }
}
