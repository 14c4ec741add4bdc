"""What every machine works out for itself, and alike: who runs what, the size of the load, and the timetable."""

import random
import socket
import threading
import time
import tomllib
from collections import namedtuple
from pathlib import Path

import probe
import systems
from trial import NO_ANSWER

Place = namedtuple("Place", "node host slot rack")
RACKS = 3
# A load machine listens here until it has checked its records, and the brokers run until none does.
STILL_LOADING_PORT = 9090
# Of the first broker of each machine, which is the one that agents watch.
HTTP_PORT = 9300


def read_scenario(name):
    """A file, or a name in scenarios/. One that is `like` another gives only what differs."""
    path = Path(name) if Path(name).is_file() else Path(__file__).parent / f"scenarios/{name}.toml"
    scenario = tomllib.loads(path.read_text())
    if "like" not in scenario:
        return scenario
    base = read_scenario(scenario.pop("like"))
    return base | scenario | {"stream": base["stream"] | scenario.get("stream", {})}


class Plan:
    def __init__(self, args):
        self.scenario = scenario = read_scenario(args.scenario)
        self.stream = scenario["stream"]
        for key, number in (change.split("=") for change in args.change):
            (scenario if key in scenario else self.stream)[key] = int(number)
        scenario["stock_clients"] = args.agent
        self.lay_out(args, scenario)
        self.begin_load_at(args.at + scenario["set_up_s"])
        # On fewer machines, each broker has the load that it would have at the scenario's own size.
        self.fraction = len(self.places) / scenario["brokers"]
        for key in ("topics", "producers", "rate"):
            self.stream[key] = self.scaled(self.stream[key])

    def lay_out(self, args, scenario):
        self.args, self.is_shoal = args, args.system not in systems.KAFKAS
        self.addresses = {host: socket.gethostbyname(host) for host in args.brokers + args.loads}
        self.seeds = args.brokers[:RACKS]
        machines = len(args.brokers)
        self.places = [
            Place(slot * machines + index, host, slot, index % RACKS)
            for slot in range(scenario["brokers_a_machine"])
            for index, host in enumerate(args.brokers)
        ]
        # A load that could not start ends the whole run, since machines are paid for by the minute.
        self.load_has_ended = threading.Event()

    def begin_load_at(self, unix_time):
        self.opens = unix_time + self.scenario["warmup_s"]
        self.closes = self.opens + self.scenario["seconds"]

    def scaled(self, number):
        return max(round(number * self.fraction), 1)

    def second(self):
        """The time, counted from when the measurement opens."""
        return time.time() - self.opens

    def sleep_until(self, second):
        self.load_has_ended.wait(max(second - self.second(), 0))

    def victims(self, fault):
        """The brokers that a fault strikes. What is drawn by chance is drawn from the scenario's own text."""
        kind, _, number = fault["target"].partition(":")
        dice = random.Random(f"{self.scenario['about']} {fault['at_s']}")
        if kind == "random":
            return dice.sample(self.places, self.scaled(int(number)))
        if kind == "random-machine":
            host = dice.choice(self.args.brokers)
            return [place for place in self.places if place.host == host]
        controller = self.places[self.controller()]
        return {
            "controller": [controller],
            "controller-rack": [place for place in self.places if place.rack == controller.rack],
        }[kind]

    def controller(self):
        for seed in self.seeds * 3:
            try:
                return probe.controller(seed)
            except NO_ANSWER:
                pass
        raise RuntimeError("no seed names a controller")

    def summary(self):
        return {
            "scenario": self.scenario,
            "system": self.args.system,
            "settings": self.args.set,
            "client": "java" if self.args.java else "shoal bench",
            "brokers": len(self.places),
            "broker_hosts": self.args.brokers,
            "load_hosts": self.args.loads,
            "opens": self.opens,
        }
