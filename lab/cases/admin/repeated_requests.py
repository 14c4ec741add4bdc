"""Requests that are repeated, since their answer was lost."""

import subprocess
import time

from confluent_kafka.admin import AdminClient
from shoal_rig.client import call
from shoal_rig.codec import batch
from shoal_rig.shell import until
from support.network import lose_one_answer, through_proxy
from support.paths import TARGET
from support.requests import creation, put
from support.rig import FAULT, case, connect, host
from support.stock_clients import ADMIN_PROGRAMS, server_list


@case(ci=True)
def one_delete_takes_two_topics(cluster):
    """One `shoal topic delete` deletes the topic, and then the new one that its application has made and written to."""
    lose_one_answer(cluster, 20), cluster.create("t")
    deleting = through_proxy("topic delete t --yes", cluster)
    assert until(10, lambda: cluster.cli("topic create t --partitions 1").returncode == 0), (
        "the first topic was not deleted"
    )
    assert until(3, lambda: cluster.write("t", batch(b"k", b"new", 100)))
    said = deleting.communicate()[0].strip()
    time.sleep(1)
    return (
        len(cluster.read("t")) < 100
        and f"the new topic and its 100 acknowledged records are gone; the command said '{said}'"
    )


@case
def create_says_it_exists(cluster):
    """`shoal topic create` makes a topic, and fails with "already exists" as if it had done nothing."""
    lose_one_answer(cluster, 19)
    said = (creating := through_proxy("topic create fresh", cluster)).communicate()[0].strip()
    return creating.returncode and "may have taken effect" not in said and f"it made the topic, and said '{said}'"


@case
def answered_deletion_bars_the_next(cluster):
    """With no fault, an admin client of librdkafka deletes a topic, gets its answer, and stays idle. Half a minute later another
    deletes a new topic of that name. In the control the first has ended."""
    cluster.grow(3), cluster.create("t")
    first = AdminClient({"bootstrap.servers": server_list(cluster)})
    first.delete_topics(["t"])["t"].result()
    if not FAULT:
        del first
    cluster.create("t"), time.sleep(31)
    second = AdminClient({"bootstrap.servers": server_list(cluster)})
    error = second.delete_topics(["t"])["t"].exception()
    return error and f"the second deletion fails with {error.args[0].name()}"


def repeats_a_deletion(cluster, program, closes):
    lose_one_answer(cluster, 20, closes), cluster.create("t")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    admin = subprocess.Popen([*program, f"{host(1)}:9192"], text=True, **pipes)
    print("delete t 0", file=admin.stdin, flush=True)
    with connect(1) as link:  # past the proxy, whose delay the creation would share with the repeat
        assert until(150, lambda: call(link, creation("t")).take("ii3xh")[2] == 0), "the first topic stays"
    assert put(cluster, "t", batch(b"k", b"new", 100))
    said = admin.communicate(timeout=90)[0].strip() or "no error"
    time.sleep(1)
    is_gone = len(cluster.read("t")) < 100
    return is_gone and f"the new topic and its 100 acknowledged records are gone; the one call gave {said}"


@case
def franz_go_deletes_two_topics(cluster):
    """P7, P16. The answer to one DeleteTopics of franz-go is lost. The application makes the topic again, and writes to it."""
    return repeats_a_deletion(cluster, ADMIN_PROGRAMS["franz-go"], closes=False)


@case
def stock_client_repeats_a_deletion_unnoticed(cluster):
    """The same with Java, but a proxy takes the answer, and closes both its connections at once."""
    return repeats_a_deletion(cluster, ADMIN_PROGRAMS["Java"], closes=True)


DELETION_BY_ID = """import java.util.*; import org.apache.kafka.clients.admin.*; import org.apache.kafka.common.*;
public class ById { public static void main(String[] words) throws Exception {
  try (var admin = Admin.create(Map.<String, Object>of("bootstrap.servers", words[0]))) {
    var id = admin.describeTopics(List.of("t")).allTopicNames().get().get("t").topicId();
    admin.deleteTopics(TopicCollection.ofTopicIds(List.of(id))).all().get();
}}}"""


@case
def deletion_by_id_spares_a_new_topic(cluster):
    """The same, but Java names the topic by its id."""
    (source := cluster.folder / "ById.java").write_text(DELETION_BY_ID)
    return repeats_a_deletion(cluster, ["java", "-cp", TARGET / "java-client/*", source], closes=True)
