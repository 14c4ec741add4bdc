"""`shoal agent` beside clients whose broker falls silent. No client here would give up by itself in under 30 s."""

import functools
import os
import re
import signal
import socket
import subprocess
import threading
import time
from datetime import datetime

from shoal_rig.broker import cpu_seconds
from shoal_rig.shell import sh, until
from support.agent import (
    Agent,
    add_container,
    come_back,
    dial,
    fall_silent,
    in_container,
    is_open,
    is_refused,
    machines,
    watching,
)
from support.groups import coordinator
from support.paths import TARGET
from support.rig import Cluster, case, host
from support.transactions import committed_values, transacting

SERVICE = "10.96.0.10"
FREED_WITHIN_S = 15
MEMBER = """import java.util.*;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;

public class Member {
    public static void main(String[] seeds) {
        Map<String, Object> settings = Map.of("bootstrap.servers", seeds[0], "group.id", "g");
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        consumer.subscribe(List.of("t"));
        while (true) {
            consumer.poll(java.time.Duration.ofMillis(100));
            System.out.print(consumer.assignment().size());
        }
    }
}
"""


def still_open(links: dict[str, socket.socket]) -> list[str]:
    return [name for name, link in links.items() if is_open(link)]


def unless_freed(links: dict[str, socket.socket]) -> str | None:
    if until(FREED_WITHIN_S, lambda: not still_open(links)):
        return None
    return f"these connections to the fenced broker are still open: {still_open(links)}"


@case(ci=True)
def agent_frees_only_a_fenced_brokers_clients(cluster: Cluster) -> str | None:
    """Broker 1, the only one that the agent is given, stalls for 2 s, then loses power, and returns."""
    machines(cluster, 3), add_container("pod", 1), cluster.grow(3)
    rule = f"ip daddr {SERVICE} tcp dport 9092 dnat to {host(1)}"
    sh(f"nft 'table ip service {{ chain in {{ type nat hook prerouting priority -100; {rule}; }}; }}'")
    listen = f"socket.create_server(('{host(1)}', 80)).accept(), time.sleep(300)"
    subprocess.Popen([*cluster.inside(1).split(), "python3", "-c", f"import socket, time; s = {listen}"])
    agent = watching(cluster)
    doomed = {"plain": dial(host(1)), "as Java's": dial(f"::ffff:{host(1)}")}
    others = {"another port": until(10, lambda: dial(host(1), 80)), "broker 2": dial(host(2))}
    with in_container("pod"):
        doomed |= {"in a container": dial(host(1)), "through a Service": dial(SERVICE)}
        others |= {"broker 3, in a container": dial(host(3))}
    cluster.pause(1, 2000), time.sleep(1)
    if len(still_open(doomed | others)) < len(doomed | others) or "blocking" in agent.log.read_text():
        return f"a stall has closed all but {still_open(doomed | others)}"

    fall_silent(cluster, 1)
    if verdict := unless_freed(doomed):
        return verdict
    time.sleep(3)  # Longer than the lease, which the other brokers must renew.
    with in_container("pod"):
        refusals = [is_refused(host(1)), is_refused(SERVICE)]
    if not all(refusals := [*refusals, is_refused(host(1))]):
        return f"new connections are not refused: {refusals}"
    if still_open(others) != list(others) or is_refused(host(1), 80):
        return f"the agent has harmed bystanders; only these are open: {still_open(others)}"
    come_back(cluster, 1)
    return None if cluster.healthy() and until(3, lambda: dial(host(1))) else "the broker is still refused"


@case(ci=True)
def agent_out_of_touch_blocks_nothing(cluster: Cluster) -> str | None:
    """While it refuses a fenced broker, an agent is killed, another is frozen, and a third is cut off from the brokers."""
    machines(cluster, 3), cluster.grow(3), fall_silent(cluster, 3)
    deafen = "nft 'table ip deaf { chain in { type filter hook input priority 0; tcp sport 9094 drop; }; }'"
    troubles = {
        "killed": lambda agent: agent.process.kill(),
        "frozen": lambda agent: agent.process.send_signal(signal.SIGSTOP),
        "cut off": lambda agent: sh(deafen),
    }
    for name, trouble in troubles.items():
        agent = Agent(cluster)
        assert until(FREED_WITHIN_S, lambda: is_refused(host(3))), agent.log.read_text()
        trouble(agent), time.sleep(2.1)
        if is_refused(host(3)):
            return f"an agent that is {name} still blocks a broker after its lease"
    return None


@case(ci=True)
def agent_spares_a_broker_that_still_answers(cluster: Cluster) -> str | None:
    """Broker 3 is fenced, yet something at its address goes on sending to one client. Another client is idle."""
    machines(cluster, 3), cluster.grow(3), cluster.end(3)
    talk = f"""import socket, time
links = [socket.create_server(('{host(3)}', 9092))]
links += [links[0].accept()[0], links[0].accept()[0]]
while links[1].send(b'x'): time.sleep(0.01)"""
    talker = subprocess.Popen([*cluster.inside(3).split(), "python3", "-c", talk])
    busy, idle = until(10, lambda: dial(host(3))), dial(host(3))
    Agent(cluster)
    if verdict := unless_freed({"idle": idle}):
        return verdict
    time.sleep(2)
    if not is_open(busy):
        return "a connection that was receiving data has been closed"
    talker.send_signal(signal.SIGSTOP)
    return unless_freed({"one that has since fallen silent": busy})


@case(ci=True)
def agent_verifies_brokers_over_ipv6(cluster: Cluster) -> str | None:
    """The brokers have TLS, and take clients and agents by IPv6. Three agents must do nothing, and a fourth frees the client."""
    machines(cluster, 3), sh("ip addr add fd00::fe/64 dev br0 nodad")
    for name in "true", "other":
        key = f"-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout {cluster.folder}/{name}.key"
        hosts = "-addext subjectAltName=IP:fd00::1,IP:fd00::2,IP:fd00::3 -addext basicConstraints=CA:FALSE"
        sh(f"openssl req -x509 {key} -subj /CN=shoal {hosts} -out {cluster.folder}/{name}.pem 2> /dev/null")
    cluster.size, certificate = 3, f"{cluster.folder}/true.pem"
    for broker in 1, 2, 3:
        sh(f"{cluster.inside(broker)} ip addr add fd00::{broker}/64 dev eth0 nodad")
        cluster.flags[broker] = f"--tls-cert {certificate} --tls-key {cluster.folder}/true.key"
        cluster.harm(broker), cluster.start(broker, listen=f"[fd00::{broker}]:9092", http=f"[fd00::{broker}]:9094")
    assert cluster.found().returncode == 0
    watch = "--watch", "[fd00::1]:9094"
    wary = Agent(cluster, *watch, "--tls-ca", f"{cluster.folder}/other.pem", name="wary")
    plain = Agent(cluster, *watch, name="plain")
    narrow = Agent(cluster, *watch, "--tls-ca", certificate, "--only-networks", "10.0.0.0/8,fd01::/64", name="narrow")
    assert narrow.says("watching the cluster", 30)
    status = [cluster.shoal, "status", "--wait", "30", "--expect", "3", "--bootstrap", "[fd00::1]:9092"]
    subprocess.run([*status, "--tls-ca", certificate], check=True, capture_output=True)
    link = dial("fd00::3")
    sh("ip neigh replace fd00::3 dev br0 lladdr 02:00:00:00:00:03 nud permanent")
    fall_silent(cluster, 3), time.sleep(6)
    if not is_open(link) or not wary.says("certificate") or not plain.says("--tls"):
        return f"open: {is_open(link)}; {wary.log.read_text()}; {plain.log.read_text()}"
    Agent(cluster, *watch, "--tls-ca", certificate)
    return unless_freed({"IPv6": link}) or (None if is_refused("fd00::3") else "new connections are not refused")


@case(ci=True)
def agent_follows_a_broker_to_another_address(cluster: Cluster) -> str | None:
    """Brokers advertise names, as pods do. Broker 3 returns at a new address, and then broker 2 at the old one of broker 3."""
    machines(cluster, 3)
    hosts, places = cluster.folder / "hosts", {broker: host(broker) for broker in (1, 2, 3)}

    def publish():
        hosts.write_text("".join(f"{place} broker{broker}\n" for broker, place in places.items()))

    publish(), sh(f"mount --bind {hosts} /etc/hosts")
    cluster.flags = {broker: f"--advertise broker{broker}:9092" for broker in places}
    cluster.grow(3), watching(cluster)

    def move(broker: int, place: str) -> None:
        inside = cluster.inside(broker)
        sh(f"{inside} ip addr flush dev eth0 && {inside} ip addr add {place}/24 dev eth0 && ip link set v{broker} up")
        sh(f"ip neigh replace {place} dev br0 lladdr 02:00:00:00:00:0{broker} nud permanent")
        for other in places:
            sh(f"{cluster.inside(other)} ip neigh flush all")
        places[broker] = place
        publish(), cluster.start(broker, listen=f"{place}:9092", peer_listen=f"{place}:9093", http=f"{place}:9094")
        status = [cluster.shoal, "status", "--wait", "40", "--expect", "3", "--bootstrap", f"{host(1)}:9092"]
        subprocess.run(status, check=True, capture_output=True)

    link = dial(host(3))
    del places[3]
    publish(), fall_silent(cluster, 3)
    if verdict := unless_freed({"to a name that is gone": link}):
        return verdict
    move(3, host(13)), time.sleep(2)
    if not is_refused(host(3)) or is_refused(host(13)):
        return f"refused at the old address: {is_refused(host(3))}; at the new: {is_refused(host(13))}"
    fall_silent(cluster, 2), move(2, host(3))
    return None if until(3, lambda: dial(host(3))) else "an address that a live broker has registered is still refused"


@case(ci=True)
def agent_says_what_it_lacks(cluster: Cluster) -> str | None:
    """One agent has no capability, and another has only what clients outside containers need."""
    machines(cluster, 3), cluster.grow(3)

    def with_only(rights):
        return ["setpriv", f"--bounding-set=-all{rights}"]

    powerless = Agent(cluster, name="powerless", before=with_only(""))
    if powerless.process.wait(30) != 1 or not powerless.says("CAP_NET_ADMIN"):
        return f"without rights it says: {powerless.log.read_text()}"
    agent, link = Agent(cluster, before=with_only(",+net_admin")), dial(host(3))
    if not agent.says("without CAP_SYS_ADMIN") or not agent.says("without CAP_SYS_PTRACE"):
        return f"with CAP_NET_ADMIN it says: {agent.log.read_text()}"
    fall_silent(cluster, 3)
    return unless_freed({"in its own namespace": link})


@case(ci=True)
def agent_frees_transactions(cluster: Cluster) -> str | None:
    """Three stock librdkafka producers commit and abort while the coordinator of one of them loses power."""
    machines(cluster, 3), cluster.grow(3), cluster.create("t"), cluster.create("u")
    watching(cluster)
    with transacting(cluster, ["t", "u"]) as committed:

        def commits():
            return {name: sum(value.startswith(name) for value in committed) for name in "abc"}

        assert until(30, lambda: all(commits().values()))
        fall_silent(cluster, coordinator(cluster, "a", 1)), time.sleep(1)
        before = commits()
        has_gone_on = until(FREED_WITHIN_S, lambda: all(commits()[name] > count + 3 for name, count in before.items()))
    if not has_gone_on:
        return f"commits went from {before} to {commits()}"
    for topic in "t", "u":
        read = committed_values(cluster, topic)
        if len(set(read)) < len(read) or set(committed) - set(read) or any("abort" in it for it in read):
            return f"{topic} has {read}, and {committed} were committed"
    return None if sorted(read) == sorted(committed_values(cluster, "t")) else "a transaction is in only one topic"


@case(ci=True)
def agent_frees_a_rebalancing_group(cluster: Cluster) -> str | None:
    """The coordinator loses power while it holds a new member's JoinGroup, which Java would await for five minutes."""
    machines(cluster, 3), cluster.grow(3), cluster.create("t", "--partitions 6")
    watching(cluster)
    seeds = ",".join(f"{host(broker)}:9092" for broker in cluster.running)
    (source := cluster.folder / "Member.java").write_text(MEMBER)

    def member(name: str) -> subprocess.Popen[bytes]:
        command = ["java", "-XX:-UsePerfData", "-cp", f"{TARGET}/java-client/*", source, seeds]
        with open(cluster.folder / f"{name}.out", "w") as out, open(cluster.folder / f"{name}.log", "w") as log:
            return subprocess.Popen(command, stdout=out, stderr=log)

    def share(name: str) -> str:
        return (cluster.folder / f"{name}.out").read_text()[-1:]

    first = member("first")
    assert until(60, lambda: share("first") == "6")
    # The rebalance waits for the first member, which is paused.
    first.send_signal(signal.SIGSTOP), member("second")
    assert until(40, lambda: "preparing" in cluster.cli("group describe g").stdout.lower()), "no rebalance began"
    fall_silent(cluster, coordinator(cluster, "g", 0)), first.send_signal(signal.SIGCONT)
    if until(FREED_WITHIN_S, lambda: share("first") == share("second") == "3"):
        return None
    return f"the members have {share('first')} and {share('second')} partitions"


@case(needs="CROWD")
def two_thousand_agents(cluster: Cluster) -> str | None:
    """Nine brokers serve 2,000 agents, and lose a rack. A hundred agents share each namespace, and keep to it.
    The figures go to the file that CROWD names."""
    note = functools.partial(print, file=open(os.environ["CROWD"], "a"), flush=True)
    machines(cluster, 9), cluster.grow(9)
    # Each machine gets a table of sockets of its own. Otherwise 2,000 sweeps walk this machine's, and starve the brokers.
    sh("echo 1024 > /proc/sys/net/ipv4/tcp_child_ehash_entries")
    agents, seeds = [], ",".join(f"{host(broker)}:9094" for broker in (1, 2, 3))
    for number in range(20):
        add_container(name := f"machine{number}", number)
        before = ["nsenter", f"--net=/run/netns/{name}", "setpriv", "--bounding-set=-all,+net_admin"]
        agents += [Agent(cluster, "--watch", seeds, name=f"agent{number}.{it}", before=before) for it in range(100)]

    def counts():
        return [int(cluster.metrics(broker).get("agents", 0)) for broker in cluster.running]

    assert until(90, lambda: sum(counts()) == 3 * len(agents)), counts()

    def cpu():
        return [sum(map(cpu_seconds, it)) for it in (cluster.running.values(), (it.process for it in agents))]

    cpu_before, _ = cpu(), time.sleep(10)
    brokers, all_agents = ((after - before) / 10 for before, after in zip(cpu_before, cpu()))
    note(f"agents a broker: {counts()}; cores of the brokers: {brokers:.2f}, of the agents: {all_agents:.2f}")
    if noisy := [it for it in agents if re.search("blocking|has answered", it.log.read_text())]:
        return f"{len(noisy)} agents were troubled in a calm cluster: {noisy[0].log.read_text()}"

    lost_at, victims = time.time(), [threading.Thread(target=fall_silent, args=(cluster, it)) for it in (1, 4, 7)]
    [it.start() for it in victims], [it.join() for it in victims], time.sleep(10)
    whole_rack = re.compile(r"^(\S+) .*blocking \{10.9.0.1:9092, 10.9.0.4:9092, 10.9.0.7:9092\}", re.M)
    found = [whole_rack.search(it.log.read_text()) for it in agents]
    if not all(found):
        return f"{found.count(None)} agents do not block the rack"
    waits = sorted(round(datetime.fromisoformat(it[1]).timestamp() - lost_at, 2) for it in found)
    note(f"the first, median and last blocked after {waits[0]}, {waits[1000]} and {waits[-1]} s; {counts()}")
    lapsed = sum("has answered" in it.log.read_text() for it in agents)
    return f"the leases of {lapsed} agents have lapsed" if lapsed else None
