"""A hostile client at an address of its own: `attack.py BROKER SECONDS`. It pipelines requests, and sends rubbish to every port."""

import os
import random
import resource
import socket
import struct
import sys
import time

from support.floods import apart, flood
from support.rig import Cluster, frame, host

Cluster.network = "10.9.0"
ADDRESS, TARGET, SECONDS = "10.9.0.253", host(int(sys.argv[1])), float(sys.argv[2])


def dial(port=9092):
    return socket.create_connection((TARGET, port), 1, (ADDRESS, 0))


def rubbish():
    noise = os.urandom(random.choice([1, 9, 200, 5000]))
    framed = frame(random.randrange(75), random.randrange(14), noise)
    with dial(random.choice([9092, 9092, 9093, 9094])) as link:
        link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", random.randrange(2), 0))
        link.sendall(random.choice([noise, framed, framed, framed[:-1], b"\x7f\xff\xff\xff" + noise]))
        time.sleep(0.003)
    with socket.socket(type=socket.SOCK_DGRAM) as datagrams:
        datagrams.bind((ADDRESS, 0)), datagrams.sendto(noise[:1400], (TARGET, 9093))


resource.setrlimit(resource.RLIMIT_NOFILE, 2 * [resource.getrlimit(resource.RLIMIT_NOFILE)[1]])
for _ in range(4):
    flood(dial, frame(18, 0, b""), 1000, SECONDS)
apart(SECONDS, rubbish)
time.sleep(SECONDS)
