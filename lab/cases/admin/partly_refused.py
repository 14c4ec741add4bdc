"""Requests with several changes, of which only some get NOT_CONTROLLER."""

import subprocess
import time
from threading import Event, Thread

from confluent_kafka.admin import AdminClient, NewTopic
from shoal_rig.codec import batch
from support.paths import TARGET
from support.rig import FAULT, case
from support.stock_clients import server_list, servers

JAVA_ADMIN = """import java.util.*;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.*;

public class Cleaner {
    public static void main(String[] seeds) throws Exception {
        var admin = Admin.create(Map.<String, Object>of("bootstrap.servers", seeds[0]));
        for (var lines = new Scanner(System.in); lines.hasNextLine(); ) {
            var words = List.of(lines.nextLine().split(" "));
            var names = words.subList(1, words.size());
            var topics = names.stream().map(it -> new NewTopic(it, 1, (short) 3)).toList();
            try {
                (words.get(0).equals("create") ? admin.createTopics(topics).all() : admin.deleteTopics(names).all()).get();
                System.out.println("ok");
            } catch (ExecutionException error) {
                System.out.println(error.getCause().getClass().getSimpleName());
            }
        }
    }
}
"""


def cleaner_of_two_topics(cluster):
    """Java makes the topics a and b, and another client then makes b anew. Gives a function for Java's further steps."""
    cluster.grow(3)
    (source := cluster.folder / "Cleaner.java").write_text(JAVA_ADMIN)
    line = ["java", "-XX:-UsePerfData", "-cp", f"{TARGET}/java-client/*", source, server_list(cluster)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": (cluster.folder / "java.log").open("w")}
    java = subprocess.Popen(line, text=True, bufsize=1, **pipes)

    def step(words):
        print(words, file=java.stdin)
        return java.stdout.readline().strip()

    assert step("create a b") == "ok"
    if FAULT:
        other = AdminClient(servers(cluster))
        other.delete_topics(["b"])["b"].result(30), cluster.create("b")
    time.sleep(3)
    return step


@case(ci=True)
def deletion_of_two_topics_calls_one_unknown(cluster):
    """Java deletes a and b in one call, after another client has made b anew. In the control nobody has."""
    told = cleaner_of_two_topics(cluster)("delete a b")
    time.sleep(1)
    left = {"a", "b"} & set(AdminClient(servers(cluster)).list_topics(timeout=30).topics)
    return told != "ok" and f"Java is told {told}, and {len(left)} of the 2 topics are left"


@case
def deletion_of_two_topics_takes_a_third(cluster):
    """The same, while a service makes a anew as soon as it is gone, and writes to it."""
    step, admin, over, written = cleaner_of_two_topics(cluster), AdminClient(servers(cluster)), Event(), []

    def serve():
        while admin.create_topics([NewTopic("a", 1)], operation_timeout=10)["a"].exception(30):
            time.sleep(0.005)
        while not written and not over.is_set():
            if cluster.write("a", batch(b"k", b"v", 10)):
                written.append(10)

    (service := Thread(target=serve, daemon=True)).start(), time.sleep(1)
    told = step("delete a b")
    service.join(10), over.set(), time.sleep(2)
    if "a" not in admin.list_topics(timeout=30).topics:
        return (
            f"one call is told {told}, and has also deleted the next topic a, with {sum(written)} acknowledged records"
        )
