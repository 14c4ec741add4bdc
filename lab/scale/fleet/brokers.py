"""A machine that runs brokers, and does to them whatever harm the scenario has for it."""

import multiprocessing
import os
import shutil
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import systems
from cluster import Broker, Cluster
from plan import HTTP_PORT, RACKS, STILL_LOADING_PORT
from shoal_rig.broker import lose_memory
from shoal_rig.network import ip
from shoal_rig.shell import each

# Victims are chosen this long before a fault, so that asking who the controller is does not delay it.
AIM_S = 3
DARK_TABLE = 1000
LONGEST_CHECK_S = 300


class LocalBroker(Broker):
    def __init__(self, machine, place):
        super().__init__(machine, place.node)
        self.place = place

    def command(self):
        node, host, slot, rack = self.place
        command = systems.broker(self.cluster.system, node, f"rack{rack}", host, self.cluster.seeds, self.data, slot)
        return command + (["--http", f"{host}:{HTTP_PORT + slot}"] if self.cluster.plan.args.agent else [])


class BrokerMachine(Cluster):
    """It has the yardstick's faults of a process, and two of a whole machine."""

    def __init__(self, plan, args):
        super().__init__(args.system, {"brokers": 0, "racks": RACKS}, args.data, args.out)
        self.plan, self.me, self.seeds = plan, args.me, plan.seeds
        self.brokers_here = [LocalBroker(self, place) for place in plan.places if place.host == args.me]

    def play(self):
        try:
            each(Broker.start, self.brokers_here)
            if self.me == self.seeds[0]:
                systems.found(self.system, self.seeds)
            with ThreadPoolExecutor(1) as pool:
                harms = pool.submit(self.suffer, self.plan.scenario.get("faults", []))
                self.await_load()
                suffered = harms.result()
            exited = [broker.node for broker in self.brokers_here if broker.process.poll() is not None]
        finally:
            each(Broker.end, self.brokers_here)
            each(lambda broker: shutil.rmtree(broker.folder, ignore_errors=True), self.brokers_here)
            each(lambda broker: lose_memory(broker.folder), self.brokers_here)
        return {"faults": suffered, "exited": exited, "peak_mb": [broker.peak_mb for broker in self.brokers_here]}

    def suffer(self, faults):
        with ThreadPoolExecutor(len(faults) + 1) as pool:
            return [fault for fault in pool.map(self.harm, faults) if fault]

    def harm(self, fault):
        self.plan.sleep_until(fault["at_s"] - AIM_S)
        if self.plan.load_has_ended.is_set():
            return None
        places = self.plan.victims(fault)
        victims = [broker for broker in self.brokers_here if broker.place in places]
        if not victims:
            return None
        self.plan.sleep_until(fault["at_s"])
        began = self.plan.second()
        with getattr(self, fault["do"])(victims, **fault.get("with", {})):
            self.plan.sleep_until(fault["at_s"] + fault["for_s"])
        return {**fault, "began": round(began, 3), "victims": [broker.node for broker in victims]}

    def await_load(self):
        self.plan.sleep_until(-self.plan.scenario["warmup_s"])
        for host in self.plan.args.loads:
            while time.time() < self.plan.closes + LONGEST_CHECK_S:
                try:
                    socket.create_connection((host, STILL_LOADING_PORT), timeout=1).close()
                except ConnectionRefusedError:
                    break
                except OSError:
                    pass
                time.sleep(1)
        self.plan.load_has_ended.set()

    @contextmanager
    def power(self, victims):
        """The machine sends nothing to the others, and its brokers are killed. Its page cache survives."""
        others = [address for host, address in self.plan.addresses.items() if host != self.me]
        rule = f"lookup {DARK_TABLE} priority 1"
        ip([*(f"route replace blackhole {address} table {DARK_TABLE}" for address in others), f"rule add {rule}"])
        with self.outage(victims):
            each(lambda broker: lose_memory(broker.folder), victims)
            try:
                yield
            finally:
                ip([f"rule del {rule}"])

    @contextmanager
    def starve(self, _victims, off_ms, every_ms):
        """Takes all cores away at once, again and again, as the host of a virtual machine does."""
        context = multiprocessing.get_context("spawn")
        thieves = [
            context.Process(target=steal, args=(core, off_ms / 1000, every_ms / 1000), daemon=True)
            for core in os.sched_getaffinity(0)
        ]
        for thief in thieves:
            thief.start()
        try:
            yield
        finally:
            for thief in thieves:
                thief.kill()


def steal(core, off_s, every_s):
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while True:
        time.sleep(every_s - time.time() % every_s)
        while time.time() % every_s < off_s:
            pass
