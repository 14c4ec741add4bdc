import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.*;

/**
 * The official Kafka client, driven by a line of JSON for each call, which it answers with another.
 * A write leaves a ledger: for each partition, the CRC-32 of the record acknowledged at each offset, or 0.
 * A read holds every record against that, and may miss only those whose key came again. Any error ends the process.
 */
public final class Client {
    static final byte[] TEXT = new byte[8 << 20];
    static final BlockingQueue<Wait> waits = new LinkedBlockingQueue<>();
    static long waitsTakenAt = System.nanoTime();
    static final Map<String, Object> cluster = new HashMap<>();
    static Path ledgers;
    static Admin admin;
    static Thread writing;
    static volatile boolean stopping;

    record Wait(long from, long until) {}

    interface Work { void run(int index) throws Exception; }

    public static void main(String[] args) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((thread, e) -> fail(e));
        cluster.put("bootstrap.servers", args[0]);
        if (args.length > 2) cluster.putAll(Map.of("security.protocol", "SSL", "ssl.truststore.type", "PEM", "ssl.truststore.location", args[2]));
        ledgers = Path.of(args[1]);
        new SplittableRandom().nextBytes(TEXT);
        var json = new ObjectMapper();
        for (var lines = new Scanner(System.in); lines.hasNextLine(); )
            System.out.println(json.writeValueAsString(perform(json.readTree(lines.nextLine()))));
        Runtime.getRuntime().halt(0);
    }

    static void fail(Throwable e) {
        e.printStackTrace();
        Runtime.getRuntime().halt(1);
    }

    static Admin admin() {
        return admin == null ? admin = Admin.create(cluster) : admin;
    }

    static Map<String, ?> perform(JsonNode call) throws Exception {
        String topic = call.path("topic").asText();
        switch (call.get("verb").asText()) {
            case "create" -> {
                var replicas = new HashMap<Integer, List<Integer>>();
                for (JsonNode brokers : call.get("replicas")) replicas.put(replicas.size(), numbers(brokers));
                admin().createTopics(List.of(new NewTopic(topic, replicas).configs(strings(call.path("config"))))).all().get();
            }
            case "await_leaders" -> {
                try (var consumer = new KafkaConsumer<>(settings(call), new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
                    consumer.endOffsets(partitions(call), Duration.ofMinutes(5));
                }
            }
            case "delete" -> admin().deleteTopics(call.get("topics").valueStream().map(JsonNode::asText).toList()).all().get();
            case "configure" -> {
                var changes = new ArrayList<AlterConfigOp>();
                strings(call.get("config")).forEach((key, value) -> changes.add(new AlterConfigOp(new ConfigEntry(key, value), AlterConfigOp.OpType.SET)));
                admin().incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), changes)).all().get();
            }
            case "move" -> {
                var moves = new HashMap<TopicPartition, Optional<NewPartitionReassignment>>();
                for (JsonNode move : call.get("moves"))
                    moves.put(new TopicPartition(move.get(0).asText(), move.get(1).asInt()), Optional.of(new NewPartitionReassignment(numbers(move.get(2)))));
                admin().alterPartitionReassignments(moves).all().get();
            }
            case "elect" -> admin().electLeaders(ElectionType.PREFERRED, null).partitions().get();
            case "write" -> write(call);
            case "begin_writing" -> writing = start(index -> write(call), 0);
            case "end_writing" -> {
                stopping = true;
                writing.join();
                stopping = false;
            }
            case "waits" -> {
                return waits(call.path("seconds").asDouble(1e6));
            }
            case "read" -> {
                var readers = new Map<?, ?>[call.get("ranges").size()];
                inThreads(readers.length, index -> readers[index] = read(call, call.get("ranges").get(index)));
                return Map.of("readers", readers);
            }
            case "tail" -> {
                return tail(call);
            }
            case "find" -> {
                return find(call);
            }
            default -> throw new IllegalArgumentException(call.toString());
        }
        return Map.of();
    }

    static void write(JsonNode call) throws Exception {
        String topic = call.get("topic").asText();
        int partitions = call.get("partitions").asInt(), producers = call.path("producers").asInt(1), size = call.get("bytes").asInt();
        long records = call.path("records").asLong(Long.MAX_VALUE), keys = call.path("keys").asLong(0);
        long tombstoneEvery = call.path("tombstone_every").asLong(Long.MAX_VALUE);
        double rate = call.path("rate").asDouble(0);
        String prefix = call.path("key_prefix").asText("key-");
        int[] order = keys == 0 ? null : keyOrder((int) keys, (int) records, call.path("mixed").asBoolean()), ends = new int[(int) keys];
        boolean oneByOne = call.path("one_by_one").asBoolean(), stamped = call.path("stamped").asBoolean();
        var ledger = new Ledger[partitions];
        for (int p = 0; p < partitions; p++) ledger[p] = new Ledger(topic, p);
        inThreads(producers, first -> {
            var random = new SplittableRandom();
            try (var producer = new KafkaProducer<>(settings(call), new ByteArraySerializer(), new ByteArraySerializer())) {
                producer.partitionsFor(topic);
                long began = System.nanoTime();
                for (long n = first; n < records && !stopping; n += producers) {
                    long due = rate > 0 ? began + (long) (n * 1e9 / rate) : System.nanoTime();
                    while (System.nanoTime() < due) LockSupport.parkNanos(due - System.nanoTime());
                    int keyNumber = keys == 0 ? -1 : order[(int) n];
                    byte[] key = keys == 0 ? null : (prefix + keyNumber).getBytes();
                    int from = random.nextInt(TEXT.length - size), partition = (int) (n % partitions);
                    byte[] value = n >= keys && (n + 1) % tombstoneEvery == 0 ? null : Arrays.copyOfRange(TEXT, from, from + size);
                    if (stamped) ByteBuffer.wrap(value).putLong(due);
                    int sum = checksum(key, value);
                    var sent = producer.send(new ProducerRecord<>(topic, partition, key, value), (where, e) -> {
                        if (e != null) fail(e);
                        if (rate > 0 || oneByOne) waits.add(new Wait(due, System.nanoTime()));
                        ledger[partition].note((int) where.offset(), sum);
                        if (keys == 0) return;
                        if (ends[keyNumber] > 0) ledger[partition].superseded.set(ends[keyNumber] - 1);
                        ends[keyNumber] = (int) where.offset() + 1;
                    });
                    if (oneByOne) sent.get();
                }
            }
        });
        for (Ledger it : ledger) it.save();
    }

    /** Of the writes that have been acknowledged since the last call, and were due within so many seconds of it. */
    static Map<String, ?> waits(double seconds) {
        var since = new ArrayList<Wait>();
        waits.drainTo(since);
        double[] ms = since.stream().filter(it -> it.from - waitsTakenAt < seconds * 1e9).mapToDouble(it -> (it.until - it.from) / 1e6).sorted().toArray();
        int records = ms.length;
        if (records == 0) ms = new double[] {(System.nanoTime() - waitsTakenAt) / 1e6};
        waitsTakenAt = System.nanoTime();
        return Map.of("p50_ms", ms[records / 2], "p99_ms", ms[(int) (records * 0.99)], "records", records);
    }

    /** Every key once in each round. If mixed, low keys come far more often after the first round, and all is shuffled. */
    static int[] keyOrder(int keys, int records, boolean mixed) {
        var random = new SplittableRandom();
        var order = new int[records];
        for (int n = 0; n < records; n++) {
            int place = random.nextInt(mixed ? 0 : n - n % keys, n + 1);
            order[n] = order[place];
            order[place] = mixed && n >= keys ? (int) (keys * Math.pow(random.nextDouble(), 4)) : n % keys;
        }
        return order;
    }

    /** Reads a share of each partition, given as two fractions, once or again and again. */
    static Map<String, ?> read(JsonNode call, JsonNode range) throws Exception {
        String topic = call.get("topic").asText();
        int count = call.get("partitions").asInt();
        var partitions = IntStream.range(0, count).mapToObj(p -> new TopicPartition(topic, p)).toList();
        var ledger = new Ledger[count];
        for (int p = 0; p < count; p++) ledger[p] = new Ledger(topic, p);
        int[] next = new int[count], end = new int[count];
        try (var consumer = new KafkaConsumer<>(settings(call), new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(partitions);
            consumer.partitionsFor(topic);
            long began = System.nanoTime(), deadline = began + (long) (call.get("seconds").asDouble() * 1e9);
            long last = began, longest = 0, superseded = 0, bytes = 0, unfinished;
            do {
                unfinished = 0;
                for (int p = 0; p < count; p++) {
                    next[p] = (int) (ledger[p].end * range.get(0).asDouble());
                    end[p] = (int) (ledger[p].end * range.get(1).asDouble());
                    consumer.seek(partitions.get(p), next[p]);
                    if (next[p] < end[p]) unfinished++;
                }
                while (unfinished > 0 && System.nanoTime() < deadline) {
                    var polled = consumer.poll(Duration.ofMillis(100));
                    longest = Math.max(longest, System.nanoTime() - last);
                    if (!polled.isEmpty()) last = System.nanoTime();
                    for (var record : polled) {
                        int p = record.partition(), offset = (int) record.offset();
                        if (next[p] >= end[p]) continue;
                        if (offset < next[p] || offset > next[p] && offset > ledger[p].superseded.nextClearBit(next[p]))
                            throw new AssertionError(partitions.get(p) + " gave offset " + offset + " for " + next[p]);
                        if (ledger[p].sums[offset] != 0 && ledger[p].sums[offset] != checksum(record.key(), record.value()))
                            throw new AssertionError(partitions.get(p) + " has another record at " + offset);
                        if (ledger[p].superseded.get(offset)) superseded++;
                        bytes += Math.max(record.serializedValueSize(), 0);
                        if ((next[p] = offset + 1) >= end[p]) unfinished--;
                    }
                }
            } while (call.get("again").asBoolean() && System.nanoTime() < deadline);
            return Map.of("s", (System.nanoTime() - began) / 1e9, "longest_s", longest / 1e9, "superseded", superseded, "bytes", bytes, "whole", unfinished == 0);
        }
    }

    static List<TopicPartition> partitions(JsonNode call) {
        return IntStream.range(0, call.get("partitions").asInt()).mapToObj(p -> new TopicPartition(call.get("topic").asText(), p)).toList();
    }

    /** Gives each new stamped record's partition, offset, checksum and age in milliseconds, and the bytes that each broker sent. */
    static Map<String, ?> tail(JsonNode call) {
        var records = new ArrayList<List<?>>();
        var bytes = new HashMap<String, Object>();
        try (var consumer = new KafkaConsumer<>(settings(call), new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(partitions(call));
            consumer.seekToEnd(List.of());
            for (long end = System.nanoTime() + call.get("seconds").asLong() * 1_000_000_000; System.nanoTime() < end; )
                for (var it : consumer.poll(Duration.ofMillis(100))) {
                    double age = (System.nanoTime() - ByteBuffer.wrap(it.value()).getLong()) / 1e6;
                    records.add(List.of(it.partition(), it.offset(), Integer.toUnsignedLong(checksum(null, it.value())), age));
                }
            consumer.metrics().forEach((name, metric) -> {
                if (name.name().equals("incoming-byte-total") && name.tags().containsKey("node-id"))
                    bytes.put(name.tags().get("node-id").substring("node-".length()), metric.metricValue());
            });
        }
        return Map.of("records", records, "bytes", bytes);
    }

    /** Looks one time up in every partition, and then reads each record found and the one before it. */
    static Map<String, ?> find(JsonNode call) {
        long time = call.get("unix_ms").asLong();
        try (var consumer = new KafkaConsumer<>(settings(call), new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            var times = new HashMap<TopicPartition, Long>();
            partitions(call).forEach(it -> times.put(it, time));
            var ends = consumer.endOffsets(times.keySet());
            long began = System.nanoTime();
            var found = consumer.offsetsForTimes(times);
            double ms = (System.nanoTime() - began) / 1e6;
            var unchecked = new HashMap<TopicPartition, Long>();
            found.forEach((partition, it) -> unchecked.put(partition, it == null ? ends.get(partition) : it.offset()));
            consumer.assign(times.keySet());
            unchecked.forEach((partition, offset) -> consumer.seek(partition, Math.max(0, offset - 1)));
            while (!unchecked.isEmpty())
                for (var it : consumer.poll(Duration.ofMillis(100))) {
                    var partition = new TopicPartition(it.topic(), it.partition());
                    Long offset = unchecked.get(partition);
                    if (offset == null) continue;
                    if (it.timestamp() >= time != it.offset() >= offset) throw new AssertionError(partition + " has another time at " + offset);
                    if (it.offset() >= Math.min(offset, ends.get(partition) - 1)) {
                        unchecked.remove(partition);
                        consumer.pause(List.of(partition));
                    }
                }
            return Map.of("ms", ms);
        }
    }

    static final class Ledger {
        final Path file, bits;
        final BitSet superseded;
        int[] sums;
        int end;

        Ledger(String topic, int partition) throws Exception {
            file = ledgers.resolve(topic + "-" + partition);
            bits = Path.of(file + ".superseded");
            superseded = Files.exists(bits) ? BitSet.valueOf(Files.readAllBytes(bits)) : new BitSet();
            byte[] saved = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
            sums = new int[end = saved.length / 4];
            ByteBuffer.wrap(saved).order(ByteOrder.nativeOrder()).asIntBuffer().get(sums);
        }

        synchronized void note(int offset, int sum) {
            if (offset >= sums.length) sums = Arrays.copyOf(sums, 2 * offset + 1);
            if (sums[offset] != 0) fail(new AssertionError(file.getFileName() + " acknowledged offset " + offset + " twice"));
            sums[offset] = sum;
            end = Math.max(end, offset + 1);
        }

        void save() throws Exception {
            var bytes = ByteBuffer.allocate(4 * end).order(ByteOrder.nativeOrder());
            bytes.asIntBuffer().put(sums, 0, end);
            Files.write(file, bytes.array());
            Files.write(bits, Arrays.copyOf(superseded.toByteArray(), end / 8 + 1));
        }
    }

    static int checksum(byte[] key, byte[] value) {
        var sum = new CRC32();
        if (key != null) sum.update(key);
        if (value != null) sum.update(value);
        return (int) sum.getValue();
    }

    static Map<String, Object> settings(JsonNode call) {
        var settings = new HashMap<String, Object>(strings(call.path("settings")));
        settings.putAll(cluster);
        return settings;
    }

    static Map<String, String> strings(JsonNode object) {
        var strings = new HashMap<String, String>();
        for (var field : object.properties()) strings.put(field.getKey(), field.getValue().asText());
        return strings;
    }

    static List<Integer> numbers(JsonNode array) {
        return array.valueStream().map(JsonNode::asInt).toList();
    }

    static Thread start(Work work, int index) {
        var thread = new Thread(() -> {
            try {
                work.run(index);
            } catch (Exception e) {
                fail(e);
            }
        });
        thread.start();
        return thread;
    }

    static void inThreads(int count, Work work) throws InterruptedException {
        for (Thread thread : IntStream.range(0, count).mapToObj(index -> start(work, index)).toList()) thread.join();
    }
}
