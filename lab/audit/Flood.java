import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;

/**
 * The heavy load, which is too much to note record by record: each client notes streaks of consecutive records instead.
 * It is also too much to keep. So a topic is read twice, at its end and some way behind, and writers never get so far
 * ahead of either reading that retention may remove a record before it.
 */
public class Flood {
    static String bootstrap;
    static PrintWriter out;
    static long start, end;

    record Topic(String name, int partitions, int largest, int window, AtomicLongArray sent, AtomicLongArray tail, AtomicLongArray behind) {
        /** The window is in records, at the most that one can take: its value, its framing, and perhaps a batch's header. */
        static Topic of(String name, int partitions, int largest, int retained) {
            return new Topic(name, partitions, largest, retained / (largest + 80) - 10,
                    new AtomicLongArray(partitions), new AtomicLongArray(partitions), new AtomicLongArray(partitions));
        }

        /** Every byte follows from who wrote the record and where, so a reader can tell a changed one. */
        byte[] value(int writer, int partition, long number) {
            var dice = new SplittableRandom(number * 1_000_003 + partition * 101L + writer);
            byte[] value = new byte[dice.nextInt(16, largest + 1)];
            dice.nextBytes(value);
            return ByteBuffer.wrap(value).putInt(writer).putLong(number).array();
        }
    }

    static void note(String what, String fields) {
        out.println("{\"what\":\"" + what + "\",\"at\":" + System.currentTimeMillis() + "e-3," + fields + "}");
    }

    static void trouble(String client, Exception error) {
        note("flood error", "\"client\":\"" + client + "\",\"error\":\"" + error.toString().replaceAll("[\"\\\\\\s]", " ") + "\"");
    }

    static class Streak {
        final String place;
        long offset, number, count;
        int writer, epoch;

        Streak(String client, Topic topic, int partition) {
            place = "\"client\":\"" + client + "\",\"log\":\"" + topic.name + "/" + partition + "\"";
        }

        void add(long offset, int writer, long number, int epoch) {
            if (offset != this.offset + count || number != this.number + count || writer != this.writer || epoch != this.epoch) close();
            if (count++ > 0) return;
            this.offset = offset;
            this.writer = writer;
            this.number = number;
            this.epoch = epoch;
        }

        void close() {
            if (count > 0) note("streak", place + ",\"streak\":" + List.of(offset, count, writer, number, epoch));
            count = 0;
        }
    }

    /** The quick settings of docs/guides/clients.md, which make for many retries. */
    static Map<String, Object> settings(Map<String, Object> own) {
        var all = new HashMap<String, Object>(Map.of("bootstrap.servers", bootstrap, "request.timeout.ms", 1000, "retry.backoff.ms", 50,
                "retry.backoff.max.ms", 200, "socket.connection.setup.timeout.ms", 300, "socket.connection.setup.timeout.max.ms", 1000));
        all.putAll(own);
        return all;
    }

    /** For 12 s in every 40, a writer that surges sends as fast as it is answered. */
    static void write(Topic topic, int writer, int[] partitions, int rate, boolean surges, Map<String, Object> own) {
        var producer = new KafkaProducer<>(settings(own), new ByteArraySerializer(), new ByteArraySerializer());
        var streaks = Arrays.stream(partitions).mapToObj(partition -> new Streak("acknowledged", topic, partition)).toList();
        var unanswered = new AtomicLongArray(partitions.length);
        long[] numbers = new long[partitions.length];
        long due = System.nanoTime(), backlog = surges ? 200 : 50_000;
        for (long now; (now = System.currentTimeMillis()) < end; ) {
            boolean surging = surges && (now - start) % 40_000 > 28_000, idle = true;
            for (int each = 0; each < partitions.length; each++) {
                int index = each, partition = partitions[each];
                long unread = topic.sent.get(partition) - Math.min(topic.tail.get(partition), topic.behind.get(partition));
                if (unanswered.get(index) >= backlog || unread >= topic.window) continue;
                long number = numbers[index]++;
                idle = false;
                unanswered.incrementAndGet(index);
                topic.sent.incrementAndGet(partition);
                producer.send(new ProducerRecord<>(topic.name, partition, null, topic.value(writer, partition, number)), (place, error) -> {
                    unanswered.decrementAndGet(index);
                    if (error == null) streaks.get(index).add(place.offset(), writer, number, 0);
                    else trouble("writer" + writer, error);
                });
            }
            due = surging ? System.nanoTime() : due + partitions.length * 1_000_000_000L / rate;
            LockSupport.parkNanos(surging && idle ? 1_000_000 : due - System.nanoTime());
        }
        var batches = producer.metrics().entrySet().stream().filter(metric -> metric.getKey().name().equals("batch-size-avg"));
        note("batches", "\"writer\":" + writer + ",\"bytes\":" + batches.findAny().orElseThrow().getValue().metricValue());
        producer.close(Duration.ofSeconds(30));
        streaks.forEach(Streak::close);
    }

    static void read(Topic topic, String client, AtomicLongArray reached, int lag) {
        var consumer = new KafkaConsumer<>(settings(Map.of("request.timeout.ms", 1500, "auto.offset.reset", "none", "max.poll.records", 5000)),
                new ByteArrayDeserializer(), new ByteArrayDeserializer());
        var logs = IntStream.range(0, topic.partitions).mapToObj(partition -> new TopicPartition(topic.name, partition)).toList();
        var streaks = logs.stream().map(log -> new Streak(client, topic, log.partition())).toList();
        consumer.assign(logs);
        logs.forEach(log -> consumer.seek(log, 0));
        for (long now; (now = System.currentTimeMillis()) < end + 60_000; ) {
            boolean ending = now > end, more = false;
            for (var log : logs) {
                long unread = topic.sent.get(log.partition()) - reached.get(log.partition());
                if (ending || lag == 0 || unread > lag) consumer.resume(List.of(log));
                else consumer.pause(List.of(log));
                more |= unread > 0;
            }
            if (now > end + 1000 && !more) break;
            try {
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    var value = ByteBuffer.wrap(record.value());
                    int writer = value.getInt(), partition = record.partition();
                    long number = value.getLong();
                    boolean intact = Arrays.equals(record.value(), topic.value(writer, partition, number));
                    streaks.get(partition).add(record.offset(), intact ? writer : -1, number, record.leaderEpoch().orElse(-1));
                    reached.set(partition, record.offset() + 1);
                }
            } catch (KafkaException error) {
                trouble(client, error);
                LockSupport.parkNanos(1_000_000_000);
            }
        }
        streaks.forEach(Streak::close);
        consumer.close();
    }

    public static void main(String[] arguments) throws Exception {
        bootstrap = arguments[0];
        start = System.currentTimeMillis();
        end = Long.parseLong(arguments[1]) * 1000;
        out = new PrintWriter(arguments[2]);
        int rate = Integer.parseInt(arguments[3]);
        int[] sizes = Arrays.stream(arguments, 4, 8).mapToInt(Integer::parseInt).toArray();
        Topic bulk = Topic.of("bulk", sizes[0], 200, sizes[1]), drip = Topic.of("drip", sizes[2], 24, sizes[3]);
        var jobs = new ArrayList<Runnable>();
        // Large and small batches, mixed in the same partitions.
        int[] all = IntStream.range(0, bulk.partitions).toArray();
        jobs.add(() -> write(bulk, 0, all, rate / 2, false, Map.of("linger.ms", 200, "batch.size", 256 << 10)));
        jobs.add(() -> write(bulk, 1, all, rate / 4, false, Map.of("linger.ms", 50)));
        // A batch for each record, which is the dearest load for a broker.
        for (int writer : List.of(2, 3, 4, 5)) {
            int[] own = IntStream.range(0, drip.partitions).filter(partition -> partition * 4 / drip.partitions == writer - 2).toArray();
            jobs.add(() -> write(drip, writer, own, rate / 16, true, Map.of("linger.ms", 0, "batch.size", 0)));
        }
        for (var topic : List.of(bulk, drip)) {
            jobs.add(() -> read(topic, "tail", topic.tail, 0));
            jobs.add(() -> read(topic, "behind", topic.behind, topic.window / 2));
        }
        var threads = jobs.stream().map(Thread::new).toList();
        threads.forEach(thread -> thread.setUncaughtExceptionHandler((dead, error) -> trouble("flood", new Exception(error))));
        threads.forEach(Thread::start);
        for (long before = 0; threads.stream().anyMatch(Thread::isAlive); Thread.sleep(1000)) {
            long sent = List.of(bulk, drip).stream().mapToLong(topic -> IntStream.range(0, topic.partitions).mapToLong(topic.sent::get).sum()).sum();
            note("flood rate", "\"records\":" + (sent - before));
            out.flush();
            before = sent;
        }
        note("finished", "\"client\":\"flood\",\"unanswered\":0");
        out.close();
    }
}
