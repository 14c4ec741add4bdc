"""One result as a row of Markdown."""

COLUMNS = {
    "brokers": "Brokers",
    "partitions": "Partitions",
    "form_s": "Forms, s",
    "create_s": "Topics made, s",
    "new_leaders_s": "New leaders, s",
    "whole_again_s": "Whole again, s",
    "controller_failover_cpu_ms": "Controller CPU in the failover, ms",
    "controller_return_cpu_ms": "and in the return, ms",
    "controller_failover_kb": "Controller sends in the failover, KB",
    "broker_failover_kb": "A broker receives in it, KB",
    "gossip_bytes_per_s": "Idle gossip a broker, B/s",
    "metadata_bytes_per_s": "Idle TCP a broker, B/s",
    "broker_mb": "A broker's peak, MB",
    "idle_cores": "Idle cores, all",
}


def line(cells):
    return f"| {' | '.join(cells)} |"


def header():
    return f"{line(COLUMNS.values())}\n|{'--:|' * len(COLUMNS)}"


def row(result):
    return line(f"{result[column]:,}" for column in COLUMNS)
