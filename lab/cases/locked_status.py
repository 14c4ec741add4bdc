"""In a locked cluster not only `admin` can learn whom a restarted broker waits for."""
import os
import time

from rig import FAULT, case

PASSWORD = "a-long-password"


@case
def locked_status_after_blackout(cluster):
    """docs/security.md: "To do without [admin], name another user in --super-users and unset the variable". Then a blackout,
    after which one voter of three returns. The control keeps `admin`, and asks as that user."""
    cluster.flags = dict.fromkeys((1, 2, 3), "--sasl --super-users User:admin;User:ops")
    cluster.environment["SHOAL_ADMIN_PASSWORD"] = PASSWORD
    os.environ.update(SHOAL_USER="admin", SHOAL_PASSWORD=PASSWORD)
    cluster.grow(3), cluster.create("t")
    assert cluster.cli("user set ops", PASSWORD).returncode == 0
    if FAULT:
        del cluster.environment["SHOAL_ADMIN_PASSWORD"]
        os.environ["SHOAL_USER"] = "ops"
    for broker in (1, 2, 3):
        cluster.stop(broker), cluster.start(broker)
        assert cluster.healthy()
    time.sleep(2), cluster.end(1, 2, 3), cluster.start(1), time.sleep(12)
    ran = cluster.cli("status")
    return (ran.returncode != 4 or "--take-over" not in ran.stdout) and f"status exits with {ran.returncode}: {ran.stderr.strip()}"
