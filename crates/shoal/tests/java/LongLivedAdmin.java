import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;

/** For lab/cases/admin/stock_admins.py. */
public class LongLivedAdmin {
    public static void main(String[] arguments) throws InterruptedException {
        try (var admin = Admin.create(Map.<String, Object>of("bootstrap.servers", arguments[0]))) {
            for (var words = new Scanner(System.in); words.hasNext(); ) {
                try {
                    ask(admin, words.next(), words.next(), words.nextLong()).get();
                    System.out.println();
                } catch (ExecutionException error) {
                    System.out.println(error.getCause());
                }
            }
        }
    }

    static KafkaFuture<Void> ask(Admin admin, String deed, String topic, long number) {
        var change = new AlterConfigOp(new ConfigEntry("retention.ms", "" + number), AlterConfigOp.OpType.SET);
        var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        var offsets = Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(number));
        return switch (deed) {
            case "set" -> admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all();
            case "seek" -> admin.alterConsumerGroupOffsets(topic, offsets).all();
            default -> admin.deleteTopics(List.of(topic)).all();
        };
    }
}
