"""Where the cases find their programs, their stock clients and earlier releases."""

from support.rig import HERE

PROGRAMS = HERE / "programs"
TRANSACTION_PROGRAMS = PROGRAMS / "transactions"
TARGET = HERE.parents[1] / "target"
NODE = {"NODE_PATH": f"{TARGET}/node-client/node_modules"}
OLD_PYTHON = {"PYTHONPATH": f"{TARGET}/old-python-clients"}
NEAR_PROGRAMS = PROGRAMS / "near"
LAST_RELEASE = str(HERE.parents[1] / "target/last-release/shoal")
OF_VERSION_11 = str(HERE.parents[1] / "target/release-0.4.0/shoal")
OF_VERSION_10 = str(HERE.parents[1] / "target/release-0.3.0/shoal")
OF_VERSION_9 = str(HERE.parents[1] / "target/release-0.2.0/shoal")
STOCK_PROGRAMS = PROGRAMS / "stock"
FETCHED, SOURCES = HERE.parents[1] / "target", HERE.parents[1] / "crates/shoal/tests"
