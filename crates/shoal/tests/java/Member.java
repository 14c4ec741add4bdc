import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.*;

/** The official client in a group. See ../clients/README.md. */
public class Member {
    public static void main(String[] args) throws Exception {
        var settings = new HashMap<String, Object>(Map.of("bootstrap.servers", args[0]));
        switch (args[1]) {
            case "create" -> create(settings);
            case "produce" -> produce(settings, Integer.parseInt(args[2]), Integer.parseInt(args[3]));
            default -> consume(settings);
        }
    }

    static void create(Map<String, Object> settings) throws Exception {
        try (var admin = Admin.create(settings)) {
            admin.createTopics(List.of(new NewTopic("trips", 3, (short) 3))).all().get();
        }
    }

    static void produce(Map<String, Object> settings, int from, int to) throws Exception {
        settings.put("compression.type", "lz4");
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            var records = IntStream.range(from, to).mapToObj(n -> new ProducerRecord<>("trips", "" + n, n + " freight".repeat(20)));
            for (var sent : records.map(producer::send).toList()) sent.get();
        }
    }

    static void consume(Map<String, Object> settings) {
        settings.putAll(Map.of("group.id", "dispatch", "group.protocol", System.getenv("GROUP_PROTOCOL")));
        settings.putAll(Map.of("auto.offset.reset", "earliest", "auto.commit.interval.ms", 100));
        var stopping = new CountDownLatch(1);
        var closed = new CompletableFuture<Void>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            stopping.countDown();
            closed.join();
        }));
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of("trips"));
            while (stopping.getCount() > 0) {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> System.out.println("@" + record.value()));
            }
        } finally {
            closed.complete(null);
        }
    }
}
