"""One request that adds partitions to several topics, of which only some get NOT_CONTROLLER."""

import subprocess
import time

from confluent_kafka.admin import AdminClient
from support.commands import must
from support.network import lose_open_connections
from support.paths import TARGET
from support.rig import FAULT, case
from support.stock_clients import server_list, servers

JAVA_ADMIN = """import java.util.*;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.*;

public class Grower {
    public static void main(String[] seeds) throws Exception {
        var admin = Admin.create(Map.<String, Object>of("bootstrap.servers", seeds[0]));
        admin.createTopics(List.of(new NewTopic("a", 1, (short) 3), new NewTopic("b", 1, (short) 3))).all().get();
        System.out.println("made");
        new Scanner(System.in).nextLine();
        try {
            admin.createPartitions(Map.of("a", NewPartitions.increaseTo(4), "b", NewPartitions.increaseTo(4))).all().get();
            System.out.println("ok");
        } catch (ExecutionException error) {
            System.out.println(error.getCause());
        }
        admin.close();
    }
}
"""


@case(ci=True)
def growth_of_two_topics_is_called_invalid(cluster):
    """Java grows a and b in one call, whose packets are lost for some seconds. Meanwhile b is made anew, except in the control."""
    cluster.segment(3), cluster.grow(3)
    (source := cluster.folder / "Grower.java").write_text(JAVA_ADMIN)
    flags = ["-XX:-UsePerfData", "-Djava.net.preferIPv4Stack=true"]
    line = ["java", *flags, "-cp", f"{TARGET}/java-client/*", source, server_list(cluster)]
    java = subprocess.Popen(line, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    assert java.stdout.readline() == "made\n"
    for broker in cluster.running:
        lose_open_connections(cluster, broker)
    print(file=java.stdin, flush=True), time.sleep(2)
    if FAULT:
        must(cluster, "topic delete b --yes"), cluster.create("b")
    time.sleep(3)
    assert java.poll() is None, "no packet was lost"
    cluster.mend()
    told = java.communicate(timeout=90)[0].strip()
    topics = AdminClient(servers(cluster)).list_topics(timeout=30).topics
    counts = [len(topics[it].partitions) for it in "ab"]
    return told != "ok" and f"the topics have {counts} partitions, and Java is told {told}"
