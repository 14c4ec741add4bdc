import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CountDownLatch;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Consumed;

/** NewerGroups BOOTSTRAP FOLDER: the Streams group "counts" reads a record of t, and the share group "jobs" joins. */
public class NewerGroups {
    public static void main(String[] arguments) throws Exception {
        var settings = new Properties();
        settings.putAll(Map.of("bootstrap.servers", arguments[0], "application.id", "counts"));
        settings.putAll(Map.of("group.protocol", "streams", "state.dir", arguments[1]));
        var builder = new StreamsBuilder();
        var read = new CountDownLatch(1);
        builder.stream("t", Consumed.with(Serdes.String(), Serdes.String())).foreach((key, value) -> read.countDown());
        Map<String, Object> shared = Map.of("bootstrap.servers", arguments[0], "group.id", "jobs");
        try (var streams = new KafkaStreams(builder.build(), settings);
             var worker = new KafkaShareConsumer<>(shared, new StringDeserializer(), new StringDeserializer())) {
            streams.start();
            worker.subscribe(List.of("t"));
            do {
                worker.poll(Duration.ofSeconds(2));
            } while (read.getCount() > 0);
        }
    }
}
