import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.zip.CRC32;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The official producer: "java" has the default settings, which are idempotent, and "noretry" sends each record once. */
public class Writer {
    public static void main(String[] arguments) throws Exception {
        String bootstrap = arguments[0], topic = arguments[1], writer = arguments[6];
        int partitions = Integer.parseInt(arguments[2]), rate = Integer.parseInt(arguments[3]);
        long start = System.currentTimeMillis(), end = Long.parseLong(arguments[4]) * 1000;
        var random = new Random();
        try (var out = new PrintWriter(arguments[5])) {
            Map<String, Object> settings = writer.equals("java")
                    ? Map.of("bootstrap.servers", bootstrap)
                    : Map.of("bootstrap.servers", bootstrap, "enable.idempotence", false, "acks", "all", "retries", 0);
            var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
            for (long number = 0; System.currentTimeMillis() < end; number++) {
                Thread.sleep(Math.max(0, start + number * 1000 / rate - System.currentTimeMillis()));
                byte[] value = (writer + ":" + number + " ").getBytes(StandardCharsets.UTF_8);
                var checksum = new CRC32();
                checksum.update(value);
                String name = writer + ":" + number + ":" + Long.toHexString(checksum.getValue());
                int partition = random.nextInt(partitions);
                long sent = System.currentTimeMillis();
                // Times are rounded outwards, so that no two writes seem ordered that were not.
                producer.send(new ProducerRecord<>(topic, partition, null, value), (place, error) -> out.println(
                        "{\"what\":\"writes\",\"writes\":[[\"" + name + "\"," + partition + "," + sent + "e-3,"
                                + (System.currentTimeMillis() + 1) + "e-3,"
                                + (error == null ? "0," + place.offset() : "\"" + error.getClass().getSimpleName() + "\",null") + "]]}"));
            }
            producer.close(Duration.ofSeconds(30));
            out.println("{\"what\":\"finished\",\"at\":" + end / 1000 + ",\"client\":\"" + writer + "\",\"unanswered\":0}");
        }
    }
}
