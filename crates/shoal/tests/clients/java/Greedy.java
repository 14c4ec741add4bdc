// Writes or reads as fast as a quota allows, with time-outs of a second. Prints the rate once the burst is spent.

import java.time.Duration;
import java.util.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;

public class Greedy {
    static final long SETTLING_MS = 3_000, MEASURED_MS = 12_000;
    static final byte[] VALUE = new byte[1000];
    static final AtomicLong began = new AtomicLong(), bytes = new AtomicLong(), failures = new AtomicLong();

    public static void main(String[] args) {
        var config = new HashMap<String, Object>(
            Map.of("bootstrap.servers", args[1], "client.id", "greedy", "request.timeout.ms", 1000));
        if (args[0].equals("produce")) {
            config.put("buffer.memory", 500_000);
            try (var producer = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer())) {
                while (!isOver()) {
                    producer.send(new ProducerRecord<>("trips", VALUE), (written, failure) -> {
                        if (failure == null) count(VALUE.length);
                        else failures.incrementAndGet();
                    });
                }
                producer.flush();
                report(producer.metrics(), "produce-throttle-time-max");
            }
        } else {
            try (var consumer = new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
                var partitions = IntStream.range(0, 4).mapToObj(index -> new TopicPartition("trips", index)).toList();
                consumer.assign(partitions);
                consumer.seekToBeginning(partitions);
                while (!isOver()) {
                    consumer.poll(Duration.ofMillis(10)).forEach(record -> count(record.value().length));
                }
                report(consumer.metrics(), "fetch-throttle-time-max");
            }
        }
    }

    static void count(int size) {
        began.compareAndSet(0, now());
        long elapsed = now() - began.get();
        if (SETTLING_MS <= elapsed && elapsed < SETTLING_MS + MEASURED_MS) bytes.addAndGet(size);
    }

    static boolean isOver() {
        return began.get() != 0 && now() - began.get() > SETTLING_MS + MEASURED_MS;
    }

    static long now() {
        return System.nanoTime() / 1_000_000;
    }

    /** A request that times out closes its connection. */
    static void report(Map<MetricName, ? extends Metric> metrics, String throttleTime) {
        System.out.println("rate: " + bytes.get() * 1000.0 / MEASURED_MS);
        System.out.println("throttled: " + metric(metrics, throttleTime));
        System.out.println("troubles: " + (failures.get() + metric(metrics, "connection-close-total")));
    }

    static double metric(Map<MetricName, ? extends Metric> metrics, String name) {
        var named = metrics.values().stream().filter(metric -> metric.metricName().name().equals(name));
        return (double) named.findAny().orElseThrow().metricValue();
    }
}
