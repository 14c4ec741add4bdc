import java.time.Duration;
import java.util.*;
import java.util.concurrent.atomic.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;

/** The loads of transacting.py, with stock settings. Each takes BOOTSTRAP VERB TOPIC PARTITIONS NUMBER [BACKOFF-MS], and prints its figures as JSON. */
public class Transactions {
    static String bootstrap, topic;
    static Map<String, Object> backoff = Map.of();
    static List<TopicPartition> partitions = new ArrayList<>();

    public static void main(String[] args) throws Exception {
        bootstrap = args[0];
        topic = args[2];
        for (int index = 0; index < Integer.parseInt(args[3]); index++) partitions.add(new TopicPartition(topic, index));
        if (args.length > 5) backoff = Map.of("retry.backoff.ms", args[5]);
        long number = Long.parseLong(args[4]);
        switch (args[1]) {
            case "commit" -> commit(number);
            case "flow" -> flow(number);
            case "tail" -> tail(number);
            default -> check(number);
        }
        System.exit(0);
    }

    static KafkaProducer<byte[], byte[]> producer(Map<String, Object> changes) {
        var settings = new HashMap<>(changes);
        settings.putAll(backoff);
        settings.put("bootstrap.servers", bootstrap);
        var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
        if (settings.containsKey("transactional.id")) producer.initTransactions();
        return producer;
    }

    static KafkaConsumer<String, String> consumer() {
        var settings = Map.<String, Object>of("bootstrap.servers", bootstrap, "isolation.level", "read_committed");
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        consumer.assign(partitions);
        consumer.seekToBeginning(partitions);
        return consumer;
    }

    /** One transaction, with a record in each partition that says whose and which it is. */
    static void transact(KafkaProducer<byte[], byte[]> producer, String name, long number) {
        producer.beginTransaction();
        var value = String.format("%-200d", number).getBytes();
        for (var it : partitions) producer.send(new ProducerRecord<>(topic, it.partition(), name.getBytes(), value));
        producer.commitTransaction();
    }

    /** Back to back for so many seconds, after as many to warm up. */
    static void commit(long seconds) {
        var producer = producer(Map.of("transactional.id", topic));
        var waits = new ArrayList<Double>();
        long count = 0, from = System.nanoTime() + seconds * 1_000_000_000;
        for (long began; (began = System.nanoTime()) < from + seconds * 1_000_000_000; ) {
            transact(producer, topic, count++);
            if (began >= from) waits.add((System.nanoTime() - began) / 1e6);
        }
        Collections.sort(waits);
        var figures = "{\"commits\": %d, \"per_s\": %f, \"p50_ms\": %f, \"p99_ms\": %f}%n";
        System.out.printf(figures, count, waits.size() / (double) seconds, waits.get(waits.size() / 2), waits.get(waits.size() * 99 / 100));
    }

    /** Each partition has so many transactions, in order, and no more. */
    static void check(long commits) {
        var consumer = consumer();
        var next = new long[partitions.size()];
        while (Arrays.stream(next).anyMatch(it -> it < commits)) {
            for (var record : consumer.poll(Duration.ofSeconds(1))) {
                if (Long.parseLong(record.value().trim()) != next[record.partition()]++) throw new AssertionError(record);
            }
        }
        if (Arrays.stream(next).anyMatch(it -> it != commits)) throw new AssertionError(Arrays.toString(next));
        System.out.println("{}");
    }

    /** Records of 1 KB as fast as they go, for so many seconds without transactions and in ones of 100 ms, by turns. */
    static void flow(long seconds) {
        var plain = producer(Map.of());
        var transactional = producer(Map.of("transactional.id", topic));
        var value = new byte[1000];
        new Random(1).nextBytes(value);
        var acknowledged = new LongAdder();
        Callback count = (written, error) -> acknowledged.add(error == null ? 1 : 0);
        long sent = 0;
        var rates = new double[2];
        // The first turn of each is to warm up.
        for (int turn = 0; turn < 10; turn++) {
            var producer = turn % 2 == 0 ? plain : transactional;
            long began = System.nanoTime(), before = sent;
            while (System.nanoTime() < began + seconds * 1_000_000_000) {
                if (producer == transactional) producer.beginTransaction();
                for (long until = System.nanoTime() + 100_000_000; System.nanoTime() < until; sent++) {
                    producer.send(new ProducerRecord<>(topic, value), count);
                }
                if (producer == transactional) producer.commitTransaction();
            }
            producer.flush();
            if (turn >= 2) rates[turn % 2] += (sent - before) * 1e6 / (System.nanoTime() - began) / 4;
        }
        if (acknowledged.sum() != sent) throw new AssertionError(acknowledged + " of " + sent + " were acknowledged");
        System.out.printf("{\"plain_mb_s\": %f, \"mb_s\": %f, \"cost_percent\": %f}%n", rates[0], rates[1], 100 - 100 * rates[1] / rates[0]);
    }

    /** So many producers commit every 50 ms. From the first line of input to its end, it times how long a reader gets nothing from a partition. */
    static void tail(long producers) throws Exception {
        var isStopping = new AtomicBoolean();
        var commits = new LongAdder();
        var threads = new ArrayList<Thread>();
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            error.printStackTrace();
            System.exit(1);
        });
        for (int index = 0; index < producers; index++) {
            var name = "producer-" + index;
            var producer = producer(Map.of("transactional.id", name));
            threads.add(new Thread(() -> {
                for (long number = 0; !isStopping.get(); commits.increment()) {
                    transact(producer, name, number++);
                    java.util.concurrent.locks.LockSupport.parkNanos(50_000_000);
                }
            }));
        }
        threads.forEach(Thread::start);
        var longest = new AtomicLong();
        new Thread(() -> {
            var input = new Scanner(System.in);
            for (; input.hasNextLine(); input.nextLine()) longest.set(0);
            isStopping.set(true);
        }).start();
        var consumer = consumer();
        var next = new HashMap<String, Long>();
        var heard = new HashMap<Integer, Long>();
        System.out.println("{}");
        for (long read = 0; threads.stream().anyMatch(Thread::isAlive) || read != commits.sum() * partitions.size(); ) {
            for (var record : consumer.poll(Duration.ofMillis(100))) {
                long now = System.nanoTime(), expected = next.merge(record.key() + "/" + record.partition(), 1L, Long::sum) - 1;
                if (Long.parseLong(record.value().trim()) != expected) throw new AssertionError(record);
                var last = heard.put(record.partition(), now);
                if (last != null) longest.accumulateAndGet(now - last, Math::max);
                read++;
            }
        }
        System.out.printf("{\"commits\": %d, \"held_up_s\": %f}%n", commits.sum(), longest.get() / 1e9);
    }
}
