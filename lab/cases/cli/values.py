"""Values and files as people type them."""

import json
import os
import subprocess
import time

from shoal_rig.shell import until
from support.commands import PASSWORD, do, must
from support.logins import locked
from support.placement import place
from support.rig import FAULT, case, host, hundred_records


@case
def unset_unknown_name(cluster):
    """The runbook's last step, "unset it again", with a name that is not quite right."""
    hundred_records(cluster)
    assert cluster.cli("settings set unclean.topic.recreation.enable=true").returncode == 0
    ran = cluster.cli("settings unset unclean.topic.recreation" + ".enable" * (not FAULT))
    return (
        ran.returncode == 0
        and "true (set)" in cluster.cli("settings").stdout
        and f"it says '{ran.stdout.strip()}', and the override stays on"
    )


@case(ci=True)
def carriage_returns_hide_a_files_settings(cluster):
    """A settings file begins with a comment, and demands logins. Its lines end in bare carriage returns."""
    lines = ["# Logins", "SHOAL_SASL=true", f"SHOAL_ADMIN_PASSWORD={PASSWORD}", ""]
    (file := cluster.folder / "shoal.env").write_text(("\r" if FAULT else "\n").join(lines))
    cluster.size = 1
    cluster.harm(1), cluster.start(1, config=file), cluster.found(seconds=15)
    is_open = until(5, lambda: cluster.cli("topic create t", seconds=10).returncode == 0)
    return is_open and "the file is passed over, and a stranger creates a topic"


@case
def second_settings_file_is_not_read(cluster):
    """A settings file names another in SHOAL_CONFIG, which demands logins. The broker must heed that or refuse it.
    In the control it is given the second file itself."""
    (logins := cluster.folder / "logins.env").write_text(
        "SHOAL_SASL=true\nSHOAL_ADMIN_PASSWORD=a-long-enough-password\n"
    )
    (common := cluster.folder / "common.env").write_text(f"SHOAL_CONFIG={logins}\n")
    cluster.flags[1], cluster.size = f"--config {common if FAULT else logins}", 1
    cluster.harm(1), cluster.start(1), cluster.found(seconds=10)
    is_open = until(10, lambda: cluster.cli("topic create t", seconds=5).returncode == 0)
    return is_open and "the broker started without logins, and a stranger created a topic"


@case(ci=True)
def comma_shortens_retention(cluster):
    """P49. A retention of an hour is typed as 3,600s. It must be refused, or mean an hour."""
    cluster.grow(3), cluster.create("t"), must(cluster, "produce t", "invoice\n" * 100)
    said = cluster.cli(f"topic set t retention.ms={'3,600s' if FAULT else '3600s'}").stdout.strip()
    time.sleep(15)
    if (left := len(cluster.read("t"))) < 100:
        return f"the command said `{said}`, and {100 - left} of 100 records were gone after 15 s"


@case(ci=True)
def closed_pipe_hides_a_failing_status(cluster):
    """P75. The cluster is Failing, and the reader of `shoal status` has gone, as `head` or `grep -q` may have."""
    cluster.grow(3), place(cluster, "t", [3]), cluster.stop(3)
    assert until(10, lambda: cluster.cli("status").returncode == 4)
    reader, writer = os.pipe()
    FAULT and os.close(reader)
    done = subprocess.run([cluster.shoal, "status", "--bootstrap", f"{host(1)}:9092"], stdout=writer)
    return done.returncode == 0 and "it exited with 0"


@case(ci=True)
def bare_retention_deletes_without_a_question(cluster):
    """An operator who means days types `retention.ms=7`."""
    cluster.grow(1), cluster.create("t")
    for words in ("topic set t retention.ms", "topic create u --set retention.ms", "settings set log.retention.ms"):
        if (done := cluster.cli(f"{words}=7", "")).returncode == 0 or "as in 7d" not in done.stderr:
            return f"`{words}=7` says: {done.stdout}{done.stderr}"
        must(cluster, f"{words}=7ms")


@case(ci=True)
def positions_are_misread(cluster):
    """A step forward, a time in milliseconds and a mistyped group, which each ended with 0 and no word."""
    cluster.grow(1), cluster.create("t"), must(cluster, "produce t", "v\n" * 20)
    must(cluster, "group seek billing t 10")
    unix_ms = json.loads(must(cluster, "consume t --count 1 --json"))["unix_ms"]
    if cluster.cli("group seek billing t +5").returncode == 0:
        return "+5 takes a group at 10 back to 5"
    if "no group biling" not in cluster.cli("group seek biling t start").stderr:
        return "a mistyped group is made without a word"
    refused = cluster.cli(f"consume t --from {unix_ms}")
    if refused.returncode == 0:
        return "a time in milliseconds prints nothing, and ends with 0"
    assert must(cluster, "consume t --from 20") == ""
    advised = refused.stderr.split("give ")[1]
    return len(must(cluster, f"consume t {advised}").split()) != 20 and f"`{advised}` misses records"


@case(ci=True)
def advice_after_a_failed_login_leads_nowhere(cluster):
    """A user logs in by a mechanism that it lacks, and another gives a password but no user."""
    locked(cluster, tls=True)
    cluster.cli("topic list --user good --mechanism SCRAM-SHA-512")
    line = until(5, lambda: [it for it in open(cluster.folder / "1.log") if "no password for" in it])[0]
    if "good" in line:
        return "the log names the user"
    do(cluster, line.split("`")[1].replace("shoal user set", "user set good") + " SCRAM-SHA-512")
    if not until(5, lambda: cluster.cli("topic list --user good --mechanism SCRAM-SHA-512").returncode == 0):
        return "the advised flag adds no mechanism"
    del os.environ["SHOAL_USER"]
    return "needs a login" not in (said := cluster.cli("topic list").stderr) and f"without a user it says: {said}"
