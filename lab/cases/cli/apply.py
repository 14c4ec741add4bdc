"""`shoal apply` and `shoal export`."""

import itertools
import os
import pty
import subprocess
import threading
import time
import tomllib

from confluent_kafka.admin import AdminClient, NewTopic
from shoal_rig.codec import pack, string
from support.commands import addresses, command_at, do, must, said, shoal, write_file
from support.logins import lock
from support.rig import FAULT, ask, case


def topics_in_toml(names, configs=""):
    return "".join(
        f"[topics.{it}]\npartitions = 1\nreplication_factor = 3\nconfigs = {{ {configs} }}\n" for it in names
    )


def make_topics(cluster, names):
    admin = AdminClient({"bootstrap.servers": addresses(cluster)})
    for made in admin.create_topics([NewTopic(it, 1, 3) for it in names], request_timeout=60).values():
        made.result()
    assert cluster.healthy()


def old_records_under_a_long_default(cluster, names, filled):
    """Every topic inherits 30 days, and the records of some are over 5 s old."""
    cluster.grow(3)
    must(cluster, "settings set log.retention.ms=30d")
    make_topics(cluster, names)
    for name in filled:
        must(cluster, f"produce {name}", "".join(f"{it}\n" for it in range(100)))
    time.sleep(7)


SHORT_DEFAULT, OWN_RETENTION = '[settings]\n"log.retention.ms" = "5s"\n', '"retention.ms" = "30d"'


@case
def apply_deletes_records_that_the_file_keeps(cluster):
    """One file shortens the default retention, and gives each of 800 topics its 30 days as its own. The control applies the topics first."""
    names = [f"t{it:03}" for it in range(800)]
    old_records_under_a_long_default(cluster, names, filled := names[79::80])
    if not FAULT:
        first = write_file(cluster, "topics.toml", topics_in_toml(names, OWN_RETENTION))
        assert not cluster.cli(f"apply {first} --yes", seconds=100).returncode
    file = write_file(cluster, "cluster.toml", SHORT_DEFAULT + topics_in_toml(names, OWN_RETENTION))
    done = cluster.cli(f"apply {file} --yes", seconds=100)
    assert not done.returncode, said(done)
    time.sleep(6)
    emptied = [it for it in filled if len(cluster.read(it)) < 100]
    return emptied and (
        f"{len(emptied)} of {len(filled)} topics lost their records, though their retention was 30 days before and after;"
        f" apply said '{done.stdout.splitlines()[-1]}'"
    )


@case(ci=True)
def refused_apply_leaves_a_retention_that_deletes(cluster):
    """The same with two topics, of which the first has a mistyped config. In the control it is spelled right."""
    old_records_under_a_long_default(cluster, ["audit", "invoices"], ["invoices"])
    other = '"max.message.byte" = 2000000' if FAULT else '"max.message.bytes" = 2000000'
    topics = topics_in_toml(["audit"], f"{OWN_RETENTION}, {other}") + topics_in_toml(["invoices"], OWN_RETENTION)
    file = write_file(cluster, "cluster.toml", SHORT_DEFAULT + topics)
    assert cluster.cli(f"diff {file}").returncode in (1, 3)
    done = cluster.cli(f"apply {file} --yes")
    time.sleep(8)
    left = len(cluster.read("invoices"))
    return left < 100 and f"invoices has {left} of 100 records, after: {done.stderr.strip()[:150]}"


def acl(allowed, name, more=""):
    return (
        f'{{ principal = "User:bob", allowed = {allowed}, operation = "read", kind = "topic", name = "{name}"{more} }}'
    )


def bob_and_a_secret(cluster):
    lock(cluster), cluster.grow(1), cluster.create("invoices-eu")
    do(cluster, "user set bob"), must(cluster, "produce invoices-eu", "secret\n")


def bob_reads(cluster):
    return "secret" in command_at(cluster, 1, "consume invoices-eu", SHOAL_USER="bob").stdout


@case(ci=True)
def starred_deny_of_a_file_denies_nothing(cluster):
    """A file writes a deny as `shoal acl deny` takes it and `shoal acl list` shows it, as invoices*. The control has `prefixed`."""
    bob_and_a_secret(cluster)
    must(cluster, "acl deny bob read --topic invoices*"), must(cluster, "acl allow bob read --topic *")
    listed = must(cluster, "acl list")
    assert not bob_reads(cluster)
    deny = acl("false", "invoices*") if FAULT else acl("false", "invoices", ", prefixed = true")
    file = write_file(cluster, "cluster.toml", f"acls = [{acl('true', '*')}, {deny}]")
    done = cluster.cli(f"apply {file} --yes")
    assert FAULT or not done.returncode, said(done)
    if bob_reads(cluster):
        return f"bob reads invoices-eu, and `acl list` is {'the same as' if must(cluster, 'acl list') == listed else 'not as'} before"


@case(ci=True)
def apply_that_waited_at_its_question_grants_what_no_file_does(cluster):
    """One operator's apply waits for its yes, while another applies an allow with a deny. In the control they take turns."""
    bob_and_a_secret(cluster)
    must(cluster, "acl deny bob read --topic invoices-eu")
    tidy = write_file(cluster, "tidy.toml", "acls = []")
    open_up = write_file(cluster, "open.toml", f"acls = [{acl('true', '*')}, {acl('false', 'invoices-eu')}]")
    if not FAULT:
        must(cluster, f"apply {open_up} --yes")
    keyboard, terminal = pty.openpty()
    first = subprocess.Popen(
        shoal(cluster, f"apply {tidy}"), stdin=terminal, stdout=subprocess.PIPE, stderr=terminal, text=True
    )
    assert b"Type" in os.read(keyboard, 1000)
    if FAULT:
        must(cluster, f"apply {open_up} --yes")
    os.write(keyboard, b"yes\n")
    told = first.communicate(timeout=30)[0].splitlines()[-1]
    return bob_reads(cluster) and f"bob reads invoices-eu, which neither file allows; the first apply said '{told}'"


@case
def export_during_a_drain_raises_replication_factors(cluster):
    """`shoal export` runs again and again while a broker is drained. Every topic has three replicas. The control has no drain."""
    cluster.grow(4)
    make_topics(cluster, [f"t{it:03}" for it in range(300)])
    factors, is_over = [], threading.Event()

    def export():
        while not is_over.is_set():
            done = cluster.cli("export")
            factors.append([it["replication_factor"] for it in tomllib.loads(done.stdout).get("topics", {}).values()])

    threads = [threading.Thread(target=export) for _ in range(2)]
    [it.start() for it in threads], time.sleep(1)
    for broker in (1, 2, 3, 4) * 2:
        if FAULT:
            assert not cluster.cli(f"drain {broker}", seconds=60).returncode
            must(cluster, f"drain {broker} --cancel")
        time.sleep(4)
        if any(it != 3 for some in factors for it in some):
            break
    is_over.set(), [it.join() for it in threads]
    wrong = [sum(it != 3 for it in some) for some in factors]
    return (
        any(wrong)
        and f"{sum(map(bool, wrong))} of {len(wrong)} exports say replication_factor = 4, for up to {max(wrong)} topics"
    )


@case(ci=True)
def export_leaves_out_a_topic_while_a_broker_is_cut_off(cluster):
    """One broker is cut off from the others. A topic is created, and `shoal export` is run with each order of --bootstrap. The control has no cut."""
    cluster.segment(3), cluster.grow(3), cluster.create("old")
    controller = cluster.controller()
    if FAULT:
        cluster.cut([controller % 3 + 1])
    assert not command_at(cluster, controller, "topic create new").returncode
    orders = itertools.permutations(cluster.running)
    exports = [subprocess.Popen(shoal(cluster, "export", *it), stdout=subprocess.PIPE, text=True) for it in orders]
    wrong = [it for it in exports if "[topics.new]" not in it.communicate(timeout=60)[0] and not it.returncode]
    return wrong and f"{len(wrong)} of 6 exports ended with 0, and lack a topic whose creation had been confirmed"


@case(ci=True)
def apply_leaves_a_quota_of_a_literal_star(cluster):
    """A stock client sets a quota of the user `*`. It is exported and applied, and then left out. The control's user is `ann`."""
    cluster.grow(1)
    entity = pack("i", 1) + string("user") + string("*" if FAULT else "ann")
    rate = pack("i", 1) + string("producer_byte_rate") + pack("d?", 1000, False)
    assert ask(1, 49, 0, pack("i", 1) + entity + rate + b"\0").take("iih")[2] == 0
    own = tomllib.loads(must(cluster, "export"))["quotas"]
    default = '[[quotas]]\nuser = "*"\nproducer_byte_rate = 5000\n'
    for text in must(cluster, "export"), default:
        must(cluster, f"apply --yes {write_file(cluster, 'quotas.toml', text)}")
        assert text == default or tomllib.loads(must(cluster, "export"))["quotas"] == own
    left = tomllib.loads(must(cluster, "export"))["quotas"]
    return left != tomllib.loads(default)["quotas"] and f"the file has only each user's default, and the cluster {left}"
