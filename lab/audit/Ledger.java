import java.io.FileWriter;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** The official client's transactions, as transactions.py has librdkafka's. */
public class Ledger {
    static final int LEDGER_PARTITIONS = 6, BALANCE_PARTITIONS = 2, BILLED_PARTITIONS = 3, LAST_TRANSACTION_MS = 5000;
    static final Random RANDOM = new Random();
    static String bootstrap;
    static long end;
    static int timeoutMs;
    static PrintWriter out;

    record Entry(String topic, int partition, String key) {
        public String toString() {
            return "[\"" + topic + "/" + partition + "\"," + (key == null ? "null" : "\"" + key + "\"") + "]";
        }
    }

    /** The brokers, the end, the time-out in seconds, and then either a file for the record, or a group and a transactional id. */
    public static void main(String[] arguments) throws Exception {
        bootstrap = arguments[0];
        end = Long.parseLong(arguments[1]) * 1000;
        timeoutMs = Integer.parseInt(arguments[2]) * 1000;
        if (arguments.length == 5) {
            try {
                bill(arguments[3], arguments[4]);
            } catch (RuntimeException doubt) {
                System.err.println(now() + " " + arguments[4] + ": " + doubt + ", from " + doubt.getCause());
            }
        } else {
            out = new PrintWriter(new FileWriter(arguments[3]), true);
            var threads = List.of(new Thread(() -> write("java-a")), new Thread(() -> write("java-b")), new Thread(Ledger::tail));
            threads.forEach(Thread::start);
            for (var thread : threads) thread.join();
        }
        System.exit(0);
    }

    static long now() {
        return System.currentTimeMillis();
    }

    /** Times are rounded up. */
    static void note(String what, String fields) {
        out.println("{\"what\":\"" + what + "\",\"at\":" + (now() + 1) + "e-3," + fields + "}");
    }

    static void pause(int milliseconds) {
        java.util.concurrent.locks.LockSupport.parkNanos(milliseconds * 1_000_000L);
    }

    static Map<String, Object> settings(Map<String, Object> own) {
        var settings = new HashMap<String, Object>(own);
        settings.putAll(Map.of("bootstrap.servers", bootstrap, "request.timeout.ms", 4000,
                "socket.connection.setup.timeout.ms", 2000, "socket.connection.setup.timeout.max.ms", 2000));
        return settings;
    }

    /** After a time-out the only call that is allowed is the same again. */
    static void persist(Runnable call) {
        while (true) {
            try {
                call.run();
                return;
            } catch (TimeoutException again) {
                if (now() > end) throw again;
            }
        }
    }

    /** A producer that has fenced all others of its name, or none if the run is over. */
    static KafkaProducer<String, String> transactional(String name) {
        while (now() < end) {
            var own = Map.<String, Object>of("transactional.id", name, "transaction.timeout.ms", timeoutMs, "max.block.ms", 10_000);
            var producer = new KafkaProducer<>(settings(own), new StringSerializer(), new StringSerializer());
            try {
                persist(producer::initTransactions);
                return producer;
            } catch (KafkaException refusal) {
                producer.close(Duration.ZERO);
                pause(500);
            }
        }
        return null;
    }

    static String nameOf(Throwable error) {
        return error.getCause() == null ? error.getClass().getSimpleName() : nameOf(error.getCause());
    }

    /** Returns whether the producer can go on. */
    static boolean finish(KafkaProducer<String, String> producer, String transaction, boolean commit) {
        long sent = now();
        String outcome = "aborted", error = null;
        try {
            if (commit) {
                persist(producer::commitTransaction);
                outcome = "committed";
            }
        } catch (RuntimeException failure) {
            error = nameOf(failure);
        }
        try {
            if (outcome.equals("aborted")) persist(producer::abortTransaction);
        } catch (RuntimeException failure) {
            outcome = "unknown";
            error = error == null ? nameOf(failure) : error;
        }
        note("transaction end", "\"name\":\"" + transaction + "\",\"sent\":" + sent + "e-3,\"outcome\":\"" + outcome + "\",\"error\":"
                + (error == null ? "null" : "\"" + error + "\""));
        return !outcome.equals("unknown");
    }

    static void write(String writer) {
        int names = 0;
        var producer = transactional(writer + "." + names);
        for (int number = 0; producer != null && now() < end - LAST_TRANSACTION_MS; number++) {
            var entries = new ArrayList<Entry>();
            for (int left = RANDOM.nextInt(4); left >= 0; left--) entries.add(new Entry("ledger", RANDOM.nextInt(LEDGER_PARTITIONS), null));
            int key = (int) Math.min(1e9, Math.pow(1 - RANDOM.nextDouble(), -2)), luck = RANDOM.nextInt(1000);
            if (RANDOM.nextBoolean()) entries.add(new Entry("balances", key % BALANCE_PARTITIONS, writer + "." + key));
            String transaction = writer + ":" + number, plan = luck < 750 ? "commit" : luck < 970 ? "abort" : luck < 997 ? "zombie" : "abandon";
            note("transaction", "\"name\":\"" + transaction + "\",\"entries\":" + entries + ",\"plan\":\"" + plan + "\"");
            boolean commit = !plan.equals("abort");
            try {
                producer.beginTransaction();
                for (int index = 0; index < entries.size(); index++) {
                    var entry = entries.get(index);
                    var value = transaction + "/" + index + " " + "x".repeat(RANDOM.nextInt(600));
                    producer.send(new ProducerRecord<>(entry.topic, entry.partition, entry.key, value));
                }
                if (!plan.equals("commit") || RANDOM.nextInt(10) < 3) producer.flush();
            } catch (RuntimeException failure) {
                commit = false;
            }
            var old = producer;
            if (plan.equals("abandon")) {
                producer = transactional(writer + "." + ++names);
            } else if (plan.equals("zombie")) {
                producer = transactional(writer + "." + names);
                if (producer != null) finish(old, transaction, commit);
            } else if (!finish(old, transaction, commit)) {
                producer = transactional(writer + "." + names);
            }
            if (producer != old) old.close(Duration.ZERO);
            pause(200 * RANDOM.nextInt(2));
        }
        note("finished", "\"client\":\"" + writer + "\",\"unanswered\":0");
    }

    static KafkaConsumer<String, String> consumer(Map<String, Object> own) {
        var settings = settings(own);
        settings.putAll(Map.of("isolation.level", "read_committed", "enable.auto.commit", false, "fetch.max.wait.ms", 100));
        return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    }

    static void tail() {
        var consumer = consumer(Map.of("auto.offset.reset", "none", "client.rack", "rack1"));
        consumer.assign(IntStream.range(0, LEDGER_PARTITIONS).mapToObj(number -> new TopicPartition("ledger", number)).toList());
        consumer.assignment().forEach(partition -> consumer.seek(partition, 0));
        while (now() < end) {
            var reads = new ArrayList<String>();
            for (var record : consumer.poll(Duration.ofMillis(100))) {
                reads.add("[\"ledger/" + record.partition() + "\"," + record.offset() + ",\"" + record.value().split(" ")[0] + "\"]");
            }
            if (!reads.isEmpty()) note("committed reads", "\"reader\":\"java tail\",\"reads\":" + reads);
        }
        note("finished", "\"client\":\"java tail\",\"unanswered\":0");
    }

    /** It ends at the first doubt. */
    static void bill(String group, String name) {
        var producer = transactional(name);
        var consumer = consumer(Map.of("group.id", group, "session.timeout.ms", 6000, "heartbeat.interval.ms", 1000, "auto.offset.reset", "earliest"));
        consumer.subscribe(List.of("ledger"));
        while (producer != null && now() < end - LAST_TRANSACTION_MS) {
            var records = consumer.poll(Duration.ofMillis(200));
            if (records.isEmpty()) continue;
            producer.beginTransaction();
            for (var record : records) {
                var copy = "ledger/" + record.partition() + "@" + record.offset() + " ";
                producer.send(new ProducerRecord<>(group, record.partition() % BILLED_PARTITIONS, null, copy));
            }
            persist(() -> producer.sendOffsetsToTransaction(records.nextOffsets(), consumer.groupMetadata()));
            persist(producer::commitTransaction);
            pause(100);
        }
    }
}
