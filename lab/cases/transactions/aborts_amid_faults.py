"""Stock producers whose aborts, or the transactions after them, meet one ordinary fault."""

import subprocess
import threading
import time
from contextlib import suppress

from confluent_kafka import KafkaException, Producer
from shoal_rig.shell import sh
from support.groups import coordinator
from support.placement import lay_out, place
from support.rig import FAULT, case, host
from support.stock_clients import build_go, server_list


def insist(step):
    while True:
        try:
            return step(30)
        except KafkaException as error:
            if not error.args[0].retriable():
                raise


def publish_names(cluster, but=None):
    (cluster.folder / "hosts").write_text("".join(f"{host(it)} shoal-{it}\n" for it in (1, 2, 3) if it != but))


def bill(biller, invoices, is_over):
    """The usual loop: it aborts when told to, and does that work again. It notes each abort that has succeeded."""
    with suppress(KafkaException, SystemError):
        for number in range(10**6):
            while not is_over.is_set():
                biller.begin_transaction(), biller.produce("t", invoice := f"{id(biller)}:{number}")
                try:
                    insist(biller.commit_transaction)
                    break
                except KafkaException as error:
                    if not error.args[0].txn_requires_abort():
                        raise
                    insist(biller.abort_transaction), invoices.append(invoice)


@case(ci=True)
def abort_of_a_committed_transaction_succeeds(cluster):
    """X2, X7. Brokers are known by names. Eight stock producers of librdkafka commit one invoice after another. Each broker
    crashes once, and its name is gone for 1.5 s, as a pod's is. In the control the names stay."""
    publish_names(cluster), (cluster.folder / "nsswitch").write_text("hosts: files\n")
    sh(f"mount --bind {cluster.folder}/hosts /etc/hosts && mount --bind {cluster.folder}/nsswitch /etc/nsswitch.conf")
    cluster.flags = {it: f"--advertise shoal-{it}:9092" for it in (1, 2, 3)}
    cluster.sync_ms = dict.fromkeys((1, 2, 3), 5)
    cluster.grow(3), cluster.create("t", "--partitions 3")
    settings = {"bootstrap.servers": server_list(cluster), "log_level": 0}
    billers = [Producer(settings | {"transactional.id": f"biller-{it}"}) for it in range(8)]
    [insist(it.init_transactions) for it in billers]
    aborted, is_over = [], threading.Event()
    threads = [threading.Thread(target=bill, args=(it, aborted, is_over), daemon=True) for it in billers]
    [it.start() for it in threads]
    for broker in (1, 2, 3) * 3:
        time.sleep(1.5), publish_names(cluster, but=FAULT and broker), cluster.end(broker)
        time.sleep(1.5), publish_names(cluster), cluster.start(broker)
        assert cluster.healthy(), "the cluster did not heal"
        if len(aborted) > 3:
            break
    time.sleep(2), is_over.set(), [it.join(40) for it in threads], time.sleep(1)
    read = cluster.read("t")
    assert len(set(read)) > 100, "the producers did not run"
    twice = [it for it in set(aborted) if read.count(it) > 1]
    return len(read) > len(set(read)) and (
        f"of {len(aborted)} aborts that succeeded, {len(twice)} were of committed transactions: "
        f"a committed reader gets {len(read) - len(set(read))} invoices twice"
    )


STEPS_OF_FRANZ = """package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"
)

func main() {
	client, _ := kgo.NewClient(kgo.SeedBrokers(strings.Split(os.Args[1], ",")...), kgo.MaxVersions(kversion.V3_7_0()),
		kgo.TransactionalID(os.Args[2]), kgo.DefaultProduceTopic(os.Args[2]), kgo.ProducerLinger(0))
	ctx, sends := context.Background(), kgo.AbortingFirstErrPromise(client)
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var err error
		switch step := lines.Text(); step {
		case "begin":
			err = client.BeginTransaction()
		case "send":
			client.Produce(ctx, kgo.StringRecord("invoice"), sends.Promise())
		case "flush":
			err = sends.Err()
		default:
			err = client.EndTransaction(ctx, step == "commit")
		}
		fmt.Println(err)
	}
}
"""


@case
def restart_fails_the_transaction_after_an_abort(cluster):
    """P15, X7. A producer of franz-go takes the explicit flow, as its release 1.18 always does. It flushes and aborts. In its
    next transaction the leader is restarted cleanly, with up to three tries. In the control the first transaction commits."""
    program = build_go(cluster, STEPS_OF_FRANZ)
    cluster.sync_ms = dict.fromkeys((1, 2, 3), 5)
    cluster.grow(3)
    for topic in ("t", "u", "v"):
        place(cluster, topic, [1, 2, 3]), time.sleep(1)
        franz = subprocess.Popen(
            [program, server_list(cluster), topic], text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )

        def take(step):
            return print(step, file=franz.stdin, flush=True) or franz.stdout.readline().strip()

        for step in ("begin", "send", "flush", "abort" if FAULT else "commit", "begin", "send", "flush"):
            assert (said := take(step)) == "<nil>", f"{step}: {said}"
        (stop := threading.Timer(0.2, cluster.stop, [1])).start()
        for _ in range(200):
            take("send"), time.sleep(0.002)
        if (said := take("flush")) != "<nil>" or (said := take("commit")) != "<nil>":
            return f"a clean restart of the leader has failed the transaction with {said.split(':')[0]}"
        stop.join(), franz.kill(), cluster.start(1)
        assert cluster.healthy(), "the cluster did not heal"


def reset_after_an_abort(cluster, is_first_confirmed):
    cluster.segment(3), cluster.grow(3), lay_out(cluster, "t", [1, 2, 3], [1, 2, 3])
    name = next(it for it in map("biller-{}".format, range(99)) if coordinator(cluster, it, 1) != 1)
    biller = Producer({"bootstrap.servers": server_list(cluster), "transactional.id": name, "log_level": 0})

    def send(*partitions):
        for partition in partitions:
            biller.produce("t", "invoice", partition=partition)

    insist(biller.init_transactions), biller.begin_transaction(), send(0, 1), biller.flush()
    insist(biller.abort_transaction if FAULT else biller.commit_transaction)
    biller.begin_transaction(), send(*[0, 1] * is_first_confirmed), biller.flush()
    chain = "add table ip cases; add chain ip cases out { type filter hook output priority 0; }"
    sh(f"{cluster.inside(1)} nft '{chain}; add rule ip cases out tcp sport 9092 meta length > 60 drop'")
    for partitions in [(0,)] * 3 + [(0, 1)] * 5:
        send(*partitions), time.sleep(0.025)
    sh(f"{cluster.inside(1)} ss -K -t state connected sport = 9092 > /dev/null 2>&1"), cluster.mend()
    try:
        insist(biller.commit_transaction)
    except KafkaException as error:
        return f"one reset has failed the transaction with {error.args[0].name()}"


@case(ci=True)
def reset_fails_the_transaction_after_an_abort(cluster):
    """P15, X7. librdkafka flushes and aborts. In its next transaction, which writes to two partitions of one leader, the answers
    of 0.2 s are lost and the connection is reset. In the control the first transaction commits."""
    return reset_after_an_abort(cluster, is_first_confirmed=True)


@case
def reset_fails_the_first_writes_after_an_abort(cluster):
    """The same, but the lost answers begin with that of the transaction's first batch."""
    return reset_after_an_abort(cluster, is_first_confirmed=False)
