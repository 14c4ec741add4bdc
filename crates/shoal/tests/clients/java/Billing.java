import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.*;

/** A loop of transactions with the official client. See ../README.md. */
public class Billing {
    public static void main(String[] args) {
        var writing = Map.<String, Object>of("bootstrap.servers", args[0], "transactional.id", args[1]);
        var reading = new HashMap<String, Object>(Map.of("bootstrap.servers", args[0], "group.id", "billing", "group.instance.id", args[1]));
        reading.putAll(Map.of("isolation.level", "read_committed", "enable.auto.commit", false, "auto.offset.reset", "earliest", "max.poll.records", 10));
        var producer = new KafkaProducer<>(writing, new StringSerializer(), new StringSerializer());
        producer.initTransactions();
        var consumer = new KafkaConsumer<>(reading, new StringDeserializer(), new StringDeserializer());
        consumer.subscribe(List.of("trips"));
        for (int count = 1; ; ) {
            var trips = consumer.poll(Duration.ofMillis(100));
            if (trips.isEmpty()) continue;
            producer.beginTransaction();
            try {
                trips.forEach(trip -> producer.send(new ProducerRecord<>("invoices", "invoice-" + trip.value(), trip.value())));
                producer.sendOffsetsToTransaction(trips.nextOffsets(), consumer.groupMetadata());
                producer.flush();
                if (count++ % 7 != 0) {
                    untilAnswered(producer::commitTransaction);
                    continue;
                }
            } catch (KafkaException error) {
                System.out.println("aborting: " + error);
            }
            // This throws if the error was fatal.
            untilAnswered(producer::abortTransaction);
            trips.partitions().forEach(partition -> consumer.seek(partition, trips.records(partition).get(0).offset()));
        }
    }

    static void untilAnswered(Runnable end) {
        while (true) {
            try {
                end.run();
                return;
            } catch (TimeoutException unknown) {
                System.out.println("again: " + unknown);
            }
        }
    }
}
