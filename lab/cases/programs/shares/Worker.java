import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.StringDeserializer;

/** SERVERS GROUP TOPIC MEMBERS [SETTING=VALUE]... See support/shares.py for what it does and prints. It ends with its input. */
public class Worker {
    static volatile boolean isWorking = true;

    public static void main(String[] words) throws Exception {
        var settings = new HashMap<String, Object>(
            Map.of("bootstrap.servers", words[0], "group.id", words[1], "share.acknowledgement.mode", "explicit"));
        Arrays.stream(words).skip(4).map(it -> it.split("=")).forEach(it -> settings.put(it[0], it[1]));
        for (int member = 0; member < Integer.parseInt(words[3]); member++) new Thread(() -> work(settings, words[2])).start();
        System.in.readAllBytes();
        isWorking = false;
    }

    static void work(Map<String, Object> settings, String topic) {
        try (var consumer = new KafkaShareConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of(topic));
            var firstSeen = new HashMap<String, Long>();
            while (isWorking) {
                var verdicts = new LinkedHashMap<ConsumerRecord<String, String>, AcknowledgeType>();
                for (var record : consumer.poll(Duration.ofMillis(200))) {
                    long now = System.currentTimeMillis();
                    if (firstSeen.putIfAbsent(name(record), now) == null) System.out.println("got " + name(record) + " " + now);
                    verdicts.put(record, judge(record, now - firstSeen.get(name(record))));
                    consumer.acknowledge(record, verdicts.get(record));
                }
                if (verdicts.isEmpty()) continue;
                var outcomes = consumer.commitSync();
                verdicts.forEach((record, verdict) -> {
                    var error = outcomes.entrySet().stream().filter(it -> it.getKey().partition() == record.partition())
                        .map(Map.Entry::getValue).findAny().orElse(Optional.of(new KafkaException()));
                    if (verdict != AcknowledgeType.RENEW || error.isPresent()) firstSeen.remove(name(record));
                    var outcome = error.map(it -> it.getClass().getSimpleName()).orElse("ok");
                    System.out.println(verdict + " " + name(record) + " " + System.currentTimeMillis() + " " + outcome);
                });
            }
        } catch (InterruptedException error) {
            throw new IllegalStateException(error);
        }
    }

    static String name(ConsumerRecord<?, ?> record) {
        return record.partition() + " " + record.offset() + " " + record.deliveryCount().get();
    }

    static AcknowledgeType judge(ConsumerRecord<String, String> record, long heldMs) throws InterruptedException {
        boolean isFirst = record.deliveryCount().get() == 1;
        if (record.value().equals("overrun") && isFirst) Thread.sleep(4000);
        if (record.value().equals("renew")) Thread.sleep(300);
        return switch (record.value()) {
            case "reject" -> AcknowledgeType.REJECT;
            case "poison" -> AcknowledgeType.RELEASE;
            case "retry" -> isFirst ? AcknowledgeType.RELEASE : AcknowledgeType.ACCEPT;
            case "renew" -> heldMs < 4000 ? AcknowledgeType.RENEW : AcknowledgeType.ACCEPT;
            default -> AcknowledgeType.ACCEPT;
        };
    }
}
