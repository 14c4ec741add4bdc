import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** As writer.py, with Kafka's own client. */
public class Writer {
    public static void main(String[] arguments) throws Exception {
        Map<String, Object> settings = Map.of(
            "bootstrap.servers", arguments[0],
            "security.protocol", "SASL_SSL",
            "ssl.truststore.type", "PEM",
            "ssl.truststore.location", "/authority/ca.crt",
            "sasl.mechanism", "SCRAM-SHA-256",
            "sasl.jaas.config", "org.apache.kafka.common.security.scram.ScramLoginModule required username=\"admin\" password=\""
                + System.getenv("SHOAL_ADMIN_PASSWORD") + "\";");
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        for (int number = 0; ; number++) {
            String value = "java-" + number;
            long sent = System.currentTimeMillis();
            producer.send(new ProducerRecord<>("trips", value, value), (where, error) -> System.out.println(
                value + " " + sent / 1e3 + " " + (error == null ? (System.currentTimeMillis() - sent) / 1e3 : "inf")));
            Thread.sleep(10);
        }
    }
}
