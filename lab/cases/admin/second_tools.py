"""Deletions by programs that have nothing to do with each other."""

import subprocess

from support.paths import TARGET
from support.rig import FAULT, case
from support.stock_clients import bootstrap

RESET = """import java.util.*;
import org.apache.kafka.clients.admin.*;

public class Reset {
    public static void main(String[] words) throws Exception {
        try (var admin = Admin.create(Map.of("bootstrap.servers", words[0]))) {
            if (words[1].equals("careful") && admin.listTopics().names().get().contains("t"))
                admin.describeTopics(List.of("t")).allTopicNames().get();
            admin.deleteTopics(List.of("t")).all().get();
        } catch (Exception error) {
            System.out.println(error);
        }
    }
}
"""


@case
def second_java_tool_is_refused_its_deletion(cluster):
    """Nothing fails. Programs of Java delete a topic in turn, and each has ended before the topic is made again.
    Every other one looks at the topic first, but not in the control."""
    cluster.grow(3)
    (source := cluster.folder / "Reset.java").write_text(RESET)
    subprocess.run(["javac", "-cp", f"{TARGET}/java-client/*", source], check=True)
    java = ["java", "-XX:-UsePerfData", "-XX:TieredStopAtLevel=1", "-cp", f"{TARGET}/java-client/*:{cluster.folder}"]
    errors = []
    for run in range(16):
        cluster.cli("topic create t --partitions 1")
        line = [*java, "Reset", bootstrap(), "careful" if FAULT and run % 2 else "plain"]
        errors += subprocess.run(line, capture_output=True, text=True).stdout.splitlines()
    return bool(errors) and f"{len(errors)} of 16 deletions were refused: {errors[0]}"
