import java.util.*;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.*;

/** Writes an invoice for each trip exactly once, by way of a repartition topic and a store that would show a trip twice. */
public class Invoices {
    public static void main(String[] args) {
        var settings = new Properties();
        settings.putAll(Map.of("bootstrap.servers", args[0], "application.id", "billing", "group.instance.id", args[1], "state.dir", args[2]));
        settings.putAll(Map.of("default.key.serde", Serdes.StringSerde.class, "default.value.serde", Serdes.StringSerde.class));
        settings.putAll(Map.of("processing.guarantee", "exactly_once_v2"));
        // With the pause below, a fault finds a transaction open that has records in the log.
        settings.putAll(Map.of("max.poll.records", 10, "linger.ms", 0, "statestore.cache.max.bytes", 0));

        var builder = new StreamsBuilder();
        builder.<String, String>stream("trips")
                .peek((key, trip) -> LockSupport.parkNanos(1_000_000))
                .groupBy((key, trip) -> "invoice-" + trip)
                .reduce((billed, again) -> billed + " twice")
                .toStream()
                .to("invoices");
        var streams = new KafkaStreams(builder.build(), settings);
        streams.setStateListener((now, before) -> {
            if (now == KafkaStreams.State.ERROR) Runtime.getRuntime().halt(1);
        });
        streams.start();
    }
}
