"""Where the cases find their stock clients."""

from rig import HERE

PROGRAMS = HERE / "programs"
TARGET = HERE.parents[1] / "target"
