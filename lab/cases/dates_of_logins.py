"""Certificates at a broker whose agreed date rests on brokers that have gone."""

import os
import subprocess
import time

from doors import locked
from renewals import issue
from rig import FAULT, case, host


@case
def stopped_brokers_fast_clocks_refuse_certificates(cluster):
    """P22. Two clocks of three leap a day ahead, and those brokers are stopped. In the control no clock leaps."""
    cluster.environment.update(
        SHOAL_TLS_CLIENT_CA=f"{cluster.folder}/ca.crt", SHOAL_SUPER_USERS="User:admin;User:CN=b9"
    )
    locked(cluster, 3, tls=True), issue(cluster, 9, 1)
    for broker in (2, 3):
        cluster.harm(broker, clock_s=25 * 3600 * FAULT)
    time.sleep(6), cluster.end(2, 3), time.sleep(20)
    del os.environ["SHOAL_USER"], os.environ["SHOAL_PASSWORD"]
    words = [cluster.shoal, "status", "--bootstrap", f"{host(1)}:9092", "--client-cert", cluster.folder / "b9.pem"]
    status = subprocess.run(words, text=True, capture_output=True)
    return not status.stdout and f"the last broker's clock is right, and the operator is told: {status.stderr.strip()}"
