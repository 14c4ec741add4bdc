"""The faults of a run, drawn from its seed: rounds of one to three that overlap, with a rest after each round."""

import itertools
import random
from dataclasses import dataclass, replace

from record import AGING, AGING_PARTITIONS, PARTITIONS, RACKS, TURN

NETWORK = ["isolate", "deafen", "mute", "cut", "delay", "unplug"]
ANY = [*NETWORK, "crash", "crash", "stop", "pause", "pause", "power", "power", "clock", "full", "full", "starve", "starve"]
FORGETFUL = ["empty", "old"]
CUT_OFF, FULL, SLOW = ("isolate", "replicas", 0, 25), ("full", "all", 0, 25), ("slow", "leader", 0, 25)  # kind, aim, delay and seconds
LONG_FULL = ("full", "all", 0, 37)
STALL, TWO_DEAD = ("pause", "leader", 0, 2), [("crash", "first replica", 0, 20), ("power", "second replica", 0, 20)]
LONE = [[CUT_OFF], [LONG_FULL, ("crash", "controller's rack", 8, 6)], [SLOW],  # in turn, each after a long rest
        [LONG_FULL, ("power", "all", 10, 2)], [CUT_OFF], [FULL]]
OPENING = [[STALL], [SLOW], TWO_DEAD]  # Their checks need a cluster that is well, which is sure only at the start.
UPGRADE_STEP = 5  # seconds between the restarts of an upgrade
LONE_SECONDS, REST = 65, 17  # the most that a lone round takes with its rests, and the rest before it


@dataclass
class Fault:
    kind: str
    aim: str  # at "leader", "controller", "broker", "rack", "controller's rack", "replicas", one of a partition's, or "all"
    number: int  # which partition's leader, which broker or rack, or which aging topic's replicas
    at: float
    lasts: float
    seed: int

    def victims(self, brokers, view):
        if self.aim == "replicas":
            return view["partitions"].get(f"{AGING[self.number % len(AGING)]}/{self.seed % AGING_PARTITIONS}", [0, 0, []])[2]
        if self.aim.endswith(" replica"):
            replicas = view["partitions"].get(f"audit/{self.number % PARTITIONS}", [0, 0, [0, 1]])[2]
            return [replicas[self.aim == "second replica"]]
        leader = view["partitions"].get(f"audit/{self.number % PARTITIONS}", [-1])[0]
        one = {"leader": leader, "controller": view["controller"], "controller's rack": view["controller"]}.get(self.aim, -1)
        one = one if one >= 0 else self.number % brokers
        if self.aim.endswith("rack"):
            return [broker for broker in range(brokers) if broker % RACKS == one % RACKS]
        return list(range(brokers)) if self.aim == "all" else [one]


def draw_round(dice, at):
    def fault(kinds, aims, lasts=None):
        # A third outlast the promised 15 s, or that promise could not fail.
        lasts = lasts or dice.choice([dice.uniform(0.1, 2), dice.uniform(2, 8), dice.uniform(17, 20)])
        after = dice.choice([0, dice.uniform(0, 1), dice.uniform(0, 5)])
        return Fault(dice.choice(kinds), dice.choice(aims), dice.randrange(3600), at + after, lasts, dice.getrandbits(32))

    one = ["leader", "leader", "controller", "controller", "broker"]
    some = [*one, "rack", "controller's rack"]
    luck = dice.random()
    if luck < 0.06:  # A process on a hung disk cannot be killed, so only the network may fail with it.
        return [fault(["hang"], one)] + [fault(NETWORK, some) for _ in range(dice.randrange(2))]
    if luck < 0.11:
        return [fault(["pause"], some, 2)]
    if luck > 0.85:  # Two of a partition's three replicas at once.
        alone = luck > 0.94  # Only where nothing else is wrong is it certain that the third must lead.
        aim, lasts = ("broker", 20) if alone else (dice.choice(["broker", "broker", "rack"]), dice.choice([6, 20]))
        faults = [fault(["crash", "power", "pause", "stop"], [aim], lasts) for _ in range(2)]
        faults[1].number, faults[1].at = faults[0].number + 1, faults[0].at + dice.choice([0, 1])
        if alone:
            return faults
    elif luck < 0.22:
        faults = [fault(["power"], ["all"], dice.uniform(1, 5))]
    elif luck < 0.32:
        faults = [fault(["power"], ["rack", "controller's rack"])]
    else:
        faults = [fault(ANY, some)]
    faults += [fault(ANY, some) for _ in range(dice.choice([0, 0, 1, 1, 2]))]
    if dice.random() < 0.35:
        faults[2:] = [fault(FORGETFUL, one, dice.uniform(0.1, 4))]
    return faults


def rounds(seed, start, seconds, lone_every):
    """Yields when each round is aimed, and its faults. The first twelfth of a run has none.

    A lone round comes early if it would otherwise not be reached, so that a run of ten minutes gives every check its cases."""
    dice, at, lone, unmet = random.Random(seed), start + max(5, seconds / 12), itertools.cycle(LONE), len(LONE)
    for faults in OPENING if seconds >= 600 else []:
        yield at, [Fault(kind, aim, seed, at + 1.5, lasts, dice.getrandbits(32)) for kind, aim, _, lasts in faults]
        at += faults[0][3] + 10
    for number in itertools.count(1):
        alone = number % lone_every == 0 or seconds >= 600 and unmet > 0 and at + unmet * LONE_SECONDS + 45 > start + seconds
        at, unmet = at + REST * alone, unmet - alone
        if at >= start + seconds - 5:
            return
        turn = int(at + 1 - start) // TURN  # of the topic that has just been given the short retention
        if alone:
            faults = [Fault(kind, aim, turn, at + 1.5 + delay, lasts, dice.getrandbits(32)) for kind, aim, delay, lasts in next(lone)]
        else:
            faults = draw_round(dice, at + 1.5)
        for fault in faults:
            fault.at = min(fault.at, start + seconds - 1)
            fault.lasts = min(fault.lasts, start + seconds - fault.at)
        yield at, faults
        at = max(fault.at + fault.lasts for fault in faults) + dice.choice([1, 4, 6, 8, 17])


def with_upgrade(rounds, run):
    """The same rounds, but that a rolling restart into the new binary takes the place of those that it would meet."""
    began, ended = run.upgraded, run.upgraded + UPGRADE_STEP * len(run.hosts)
    rounds = list(rounds)
    before = [(at, [replace(it, lasts=min(it.lasts, began - 3 - it.at)) for it in faults]) for at, faults in rounds
              if all(it.at < began - 4 for it in faults)]
    steps = [(at := began + UPGRADE_STEP * broker, [Fault("upgrade", "broker", broker, at + 1.5, 0.1, broker)]) for broker in range(len(run.hosts))]
    return before + steps + [(at, faults) for at, faults in rounds if at > ended]
