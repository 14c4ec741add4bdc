import java.util.*;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

/** How long the Java client keeps a write waiting. See ../README.md. */
public class Waits {
    static final Map<String, Object> QUICK = Map.of(
            "request.timeout.ms", 1000,
            "socket.connection.setup.timeout.ms", 300,
            "socket.connection.setup.timeout.max.ms", 1000,
            "retry.backoff.ms", 50,
            "retry.backoff.max.ms", 200);

    public static void main(String[] args) throws Exception {
        var settings = new HashMap<String, Object>(Map.of("bootstrap.servers", args[0]));
        if (args[1].equals("quick")) settings.putAll(QUICK);
        var producers = new ArrayList<Producer<String, String>>();
        while (producers.size() < 8) producers.add(new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer()));
        System.out.println("ready");
        System.in.read();

        long start = System.nanoTime();
        for (int number = 0; number < 10_000; number++) {
            long due = start + number * 2_500_000L;
            TimeUnit.NANOSECONDS.sleep(due - System.nanoTime());
            String key = Integer.toString(number);
            producers.get(number % producers.size()).send(new ProducerRecord<>("waits", key, ""),
                    (at, error) -> System.out.println(key + " " + (System.nanoTime() - due) / 1e9 + " " + (error == null)));
        }
        producers.forEach(Producer::close);
    }
}
