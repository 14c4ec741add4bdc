import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.errors.*;
import org.apache.kafka.common.serialization.*;

/** The official client against a cluster of three. Any surprise ends it with an exception. */
public class Client {
    static final List<String> CODECS = List.of("none", "gzip", "snappy", "lz4", "zstd");
    static String bootstrap;

    record Place(int partition, long offset) {}

    public static void main(String[] args) throws Exception {
        bootstrap = args[0];
        if (args[1].equals("administer")) administer();
        else stream(args[2], Path.of(args[3]), args.length > 4 ? args[4] : "");
    }

    /** Writes and tails until some time after `stop` appears, then compares the two. */
    static void stream(String topic, Path stop, String rack) throws Exception {
        var producers = new LinkedHashMap<String, Producer<String, String>>();
        for (String codec : CODECS) {
            var settings = Map.<String, Object>of("bootstrap.servers", bootstrap, "enable.idempotence", true, "compression.type", codec);
            producers.put(codec, new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer()));
        }
        var consumer = new KafkaConsumer<>(Map.<String, Object>of("bootstrap.servers", bootstrap, "client.rack", rack), new StringDeserializer(), new StringDeserializer());
        var partitions = consumer.partitionsFor(topic).stream().map(p -> new TopicPartition(topic, p.partition())).toList();
        consumer.assign(partitions);
        consumer.seekToBeginning(partitions);

        var sent = new LinkedHashMap<String, Future<RecordMetadata>>();
        var read = new HashMap<Place, String>();
        Runnable poll = () -> consumer.poll(Duration.ofMillis(2)).forEach(record ->
                require(read.put(new Place(record.partition(), record.offset()), record.value()) == null, "read twice: " + record));
        boolean announced = false;
        for (int round = 0, afterStop = 0; afterStop < 200; round++) {
            for (String codec : CODECS) {
                String value = codec + " " + round + " freight".repeat(20);
                sent.put(value, producers.get(codec).send(new ProducerRecord<>(topic, "truck " + round % 97, value)));
            }
            poll.run();
            if (!announced && (announced = read.size() > 1_000)) System.out.println("streaming");
            if (Files.exists(stop)) afterStop++;
        }
        producers.values().forEach(Producer::close);

        var acknowledged = new HashMap<Place, String>();
        var latest = new HashMap<String, Long>();
        for (var write : sent.entrySet()) {
            RecordMetadata at = write.getValue().get();
            require(acknowledged.put(new Place(at.partition(), at.offset()), write.getKey()) == null, "acknowledged twice: " + at);
            Long before = latest.put(write.getKey().split(" ")[0] + at.partition(), at.offset());
            require(before == null || before < at.offset(), "out of order: " + at);
        }
        long stored = consumer.endOffsets(partitions).values().stream().mapToLong(end -> end).sum();
        require(stored == sent.size(), stored + " stored of " + sent.size() + " sent");
        while (read.size() < stored) poll.run();
        require(read.equals(acknowledged), "what was read is not what was acknowledged");
        consumer.close();
    }

    static void administer() throws Exception {
        try (Admin admin = Admin.create(Map.<String, Object>of("bootstrap.servers", bootstrap))) {
            var cluster = admin.describeCluster();
            var racks = cluster.nodes().get().stream().map(Node::rack).sorted().toList();
            require(racks.equals(List.of("rack0", "rack1", "rack2")), "racks: " + racks);
            require(!cluster.clusterId().get().isEmpty(), "no cluster id");
            var quorum = admin.describeMetadataQuorum().quorumInfo().get();
            require(quorum.voters().stream().anyMatch(voter -> voter.replicaId() == quorum.leaderId()), "quorum: " + quorum);

            var topic = List.of(new NewTopic("invoices", 4, (short) 3).configs(Map.of("min.insync.replicas", "2")));
            admin.createTopics(topic).all().get();
            refused(admin.createTopics(topic).all(), TopicExistsException.class);
            while (!admin.listTopics().names().get().contains("invoices")) Thread.sleep(20);
            admin.deleteTopics(List.of("invoices")).all().get();
            refused(admin.deleteTopics(List.of("invoices")).all(), UnknownTopicOrPartitionException.class);
            while (admin.listTopics().names().get().contains("invoices")) Thread.sleep(20);
        }
    }

    static void refused(Future<?> call, Class<?> reason) throws Exception {
        try {
            call.get();
            require(false, "expected " + reason);
        } catch (ExecutionException e) {
            if (!reason.isInstance(e.getCause())) throw e;
        }
    }

    static void require(boolean holds, String otherwise) {
        if (!holds) throw new AssertionError(otherwise);
    }
}
