"""A given-up change at the end of a long pipeline."""
import os, struct, subprocess, sys, time

from given_up import CLIENTS, DELETES, mend_for_peers_first, retention
from quorums import cli_at, look_through, set_retention
from rig import FAULT, ask, case, connect, host
from shoal_rig.codec import batch, string
from shoal_rig.shell import sh, until


@case
def given_up_change_behind_a_long_backlog(cluster):
    """As second-given-up-change-undoes-a-later-one, with AHEAD changes before it in place of one. CONTROL=1 sends none."""
    cluster.segment(3), cluster.grow(3), cluster.create("t"), cluster.create("other")
    asked, other = sorted(cluster.running, key=lambda broker: broker == cluster.controller())[:2]
    ahead = int(os.environ.get("AHEAD", 25)) if FAULT else 0
    with connect(asked) as link:
        cluster.cut([asked]), link.sendall(retention("other", 99_999_999) * ahead + retention("t", 11111)), time.sleep(0.3)
        cluster.drop(asked, CLIENTS), time.sleep(1)
    assert set_retention(other, 2_222_222_222)
    time.sleep(1)
    for peer in set(cluster.networks) - {asked}:
        sh(f"{cluster.inside(peer)} nft flush ruleset")
    chain = "flush ruleset; add table ip cases; add chain ip cases in { type filter hook input priority 0; }"
    sh(f"{cluster.inside(asked)} nft '{chain}; add rule ip cases in {CLIENTS} drop'")
    time.sleep(int(os.environ.get("LOST_S", 6))), cluster.mend(), time.sleep(2)
    described = ask(other, 32, 1, struct.pack(">ib", 1, 2) + string("t") + struct.pack(">ib", -1, 0)).data
    return b"2222222222" not in described and "the confirmed retention has been replaced by the one that was given up"


@case
def given_up_deletion_behind_a_backlog_of_librdkafka(cluster):
    """As second-given-up-deletion-of-librdkafka, with AHEAD deletions before it in place of one. CONTROL=1 has one."""
    others = [f"other{n}" for n in range(int(os.environ.get("AHEAD", 25)) if FAULT else 1)]
    cluster.segment(3), cluster.grow(3), [cluster.cli(f"topic create {name} --partitions 1") for name in others]
    cluster.create("first"), cluster.create("t")
    asked = cluster.controller()
    other = next(broker for broker in cluster.running if broker != asked)
    client = subprocess.Popen([sys.executable, "-c", DELETES, f"{host(asked)}:9092", *others, "t"], stdin=-1, stdout=-1)
    client.stdout.readline(), cluster.cut([asked]), client.stdin.write(b"\n"), client.stdin.flush(), time.sleep(0.3)
    cluster.drop(asked, CLIENTS), client.wait()
    assert until(10, lambda: cli_at(cluster, other, "topic delete t --yes").returncode == 0)
    assert until(10, lambda: cli_at(cluster, other, "topic create t --partitions 1").returncode == 0)
    look_through(cluster, other)
    assert until(5, lambda: cluster.write("t", batch(b"k", b"x"), timeout=1))
    mend_for_peers_first(cluster, asked)
    return not cluster.read("t") and f"the new topic's acknowledged record is gone: {cli_at(cluster, other, 'topic describe t').stderr.strip()}"
