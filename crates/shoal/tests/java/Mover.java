// The applications of a team that moves to another cluster. They print what they have written and read, for
// `processes/mirror` to compare.
//
//   java Mover.java BOOTSTRAP USER PASSWORD seed | survey | produce STOP-FILE | consume STOP-FILE | linger STOP-FILE PAUSE-FILE

import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.acl.*;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.resource.*;
import org.apache.kafka.common.serialization.*;

public class Mover {
    static final Properties LOGIN = new Properties();
    static final String RUN = UUID.randomUUID().toString().substring(0, 8);
    static long written;

    public static void main(String[] args) throws Exception {
        LOGIN.put("bootstrap.servers", args[0]);
        LOGIN.put("security.protocol", "SASL_PLAINTEXT");
        LOGIN.put("sasl.mechanism", "SCRAM-SHA-256");
        LOGIN.put("sasl.jaas.config", "org.apache.kafka.common.security.scram.ScramLoginModule required username=\""
                + args[1] + "\" password=\"" + args[2] + "\";");
        switch (args[3]) {
            case "seed" -> seed();
            case "survey" -> survey();
            case "produce" -> produce(Path.of(args[4]));
            case "consume" -> consume(Path.of(args[4]));
            case "linger" -> linger(Path.of(args[4]), Path.of(args[5]));
            default -> throw new IllegalArgumentException(args[3]);
        }
    }

    static Properties with(String... pairs) {
        var all = (Properties) LOGIN.clone();
        for (int at = 0; at < pairs.length; at += 2) all.put(pairs[at], pairs[at + 1]);
        return all;
    }

    static KafkaProducer<String, String> producer(String... pairs) {
        return new KafkaProducer<>(with(pairs), new StringSerializer(), new StringSerializer());
    }

    static KafkaConsumer<String, String> consumer(String... pairs) {
        return new KafkaConsumer<>(with(pairs), new StringDeserializer(), new StringDeserializer());
    }

    static void seed() throws Exception {
        var compacted = Map.of("cleanup.policy", "compact", "segment.ms", "200", "min.cleanable.dirty.ratio", "0.01");
        try (var admin = Admin.create(LOGIN); var producer = producer()) {
            var month = new AlterConfigOp(new ConfigEntry("log.retention.ms", "2592000000"), AlterConfigOp.OpType.SET);
            admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.BROKER, ""), List.of(month))).all().get();
            admin.createTopics(List.of(
                    topic("orders", 6).configs(Map.of("compression.type", "zstd", "segment.jitter.ms", "60000")),
                    topic("payments", 3),
                    topic("stock", 2).configs(compacted),
                    topic("balances", 1).configs(compacted),
                    topic("trimmed", 1),
                    topic("emptied", 1))).all().get();
            var password = new UserScramCredentialUpsertion(
                    "billing", new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096), "billing-password");
            admin.alterUserScramCredentials(List.of(password)).all().get();
            var acls = new ArrayList<AclBinding>();
            for (var kind : List.of(ResourceType.TOPIC, ResourceType.GROUP, ResourceType.TRANSACTIONAL_ID)) {
                var all = new AccessControlEntry("User:billing", "*", AclOperation.ALL, AclPermissionType.ALLOW);
                acls.add(new AclBinding(new ResourcePattern(kind, "*", PatternType.LITERAL), all));
            }
            admin.createAcls(acls).all().get();

            for (int count = 0; count < 1000; count++) {
                for (var topic : List.of("trimmed", "emptied")) producer.send(new ProducerRecord<>(topic, "old " + count));
                // A new leader of Kafka's may refuse the first batch and take the second. The first then never gets in.
                if (count == 0 && System.getenv("IS_KAFKA") != null) producer.flush();
            }
            producer.flush();
            admin.deleteRecords(Map.of(
                    new TopicPartition("trimmed", 0), RecordsToDelete.beforeOffset(777),
                    new TopicPartition("emptied", 0), RecordsToDelete.beforeOffset(1000))).all().get();
        }
    }

    static NewTopic topic(String name, int partitions) {
        return new NewTopic(name, Optional.of(partitions), Optional.empty());
    }

    static String next() {
        return RUN + "-" + written++;
    }

    static void tell(String verb, String topic, int partition, long offset, String value) {
        System.out.println("@" + verb + " " + topic + " " + partition + " " + offset + " " + value);
    }

    /** Every third transaction is aborted. */
    static void produce(Path stop) throws Exception {
        var random = new Random(1);
        try (var plain = producer("compression.type", "lz4"); var careful = producer("transactional.id", "billing")) {
            careful.initTransactions();
            for (int round = 0; round < 3 || !Files.exists(stop); round++) {
                var sent = new LinkedHashMap<String, java.util.concurrent.Future<RecordMetadata>>();
                careful.beginTransaction();
                for (int count = 0; count < 20; count++) {
                    String key = "key" + (int) (300 * Math.pow(random.nextDouble(), 3)), order = next(), payment = next();
                    sent.put(order, plain.send(new ProducerRecord<>("orders", key, order)));
                    plain.send(new ProducerRecord<>("stock", key, random.nextInt(10) == 0 ? null : order));
                    careful.send(new ProducerRecord<>("balances", key, payment));
                    var paying = careful.send(new ProducerRecord<>("payments", key, payment));
                    if (round % 3 != 2) sent.put(payment, paying);
                }
                careful.flush();
                if (round % 3 == 2) careful.abortTransaction(); else careful.commitTransaction();
                for (var entry : sent.entrySet()) {
                    var place = entry.getValue().get();
                    tell("wrote", place.topic(), place.partition(), place.offset(), entry.getKey());
                }
                Thread.sleep(20);
            }
        }
    }

    /** It commits after every poll, so that it has committed exactly what it has printed. */
    static void consume(Path stop) {
        try (var consumer = consumer("group.id", "billing", "isolation.level", "read_committed",
                "auto.offset.reset", "earliest", "enable.auto.commit", "false")) {
            consumer.subscribe(List.of("orders", "payments"));
            while (!Files.exists(stop)) {
                var records = consumer.poll(Duration.ofMillis(100));
                if (records.isEmpty()) continue;
                records.forEach(it -> tell("read", it.topic(), it.partition(), it.offset(), it.value()));
                consumer.commitSync();
            }
        }
    }

    /** A producer and a consumer that are never restarted. The consumer fails if it is told that it has lost its place. */
    static void linger(Path stop, Path pause) throws Exception {
        try (var producer = producer(); var consumer = consumer("auto.offset.reset", "none")) {
            var partitions = new ArrayList<TopicPartition>();
            for (int index = 0; index < 6; index++) partitions.add(new TopicPartition("orders", index));
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            for (boolean wasPaused = false; !Files.exists(stop); ) {
                boolean isPaused = Files.exists(pause);
                if (isPaused && !wasPaused) System.out.println("paused");
                wasPaused = isPaused;
                if (isPaused) {
                    Thread.sleep(50);
                    continue;
                }
                String value = "lingering-" + next();
                var place = producer.send(new ProducerRecord<>("orders", value, value)).get();
                tell("wrote", place.topic(), place.partition(), place.offset(), value);
                consumer.poll(Duration.ofMillis(50)).forEach(it -> tell("read", it.topic(), it.partition(), it.offset(), it.value()));
            }
            readToEnd(consumer, partitions);
        }
    }

    /** Reads every committed payment. */
    static void survey() {
        try (var consumer = consumer("isolation.level", "read_committed", "auto.offset.reset", "earliest")) {
            var partitions = consumer.partitionsFor("payments").stream().map(it -> new TopicPartition(it.topic(), it.partition())).toList();
            consumer.assign(partitions);
            readToEnd(consumer, partitions);
        }
    }

    static void readToEnd(KafkaConsumer<String, String> consumer, List<TopicPartition> partitions) {
        var ends = consumer.endOffsets(partitions);
        while (partitions.stream().anyMatch(it -> consumer.position(it) < ends.get(it))) {
            consumer.poll(Duration.ofMillis(50)).forEach(it -> tell("read", it.topic(), it.partition(), it.offset(), it.value()));
        }
    }
}
