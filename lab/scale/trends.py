"""Whether the samples of a long run stay flat, and their plot."""

import csv
from statistics import median, quantiles

from drawing import text


def high(values):
    """Near the top of a sawtooth, but not one stray sample."""
    return quantiles(values, n=10, method="inclusive")[-1]


# For each figure: its title, what stands for a stretch of it, and by what factor that may rise.
FIGURES = {
    "memory_mb": ("Memory, MB", median, 1.1),
    "open_files": ("Open files and sockets", median, 1.1),
    "threads": ("Threads", median, 1.25),
    "disk_mb": ("Disk, MB", high, 1.1),
    "files": ("Files on disk", high, 1.1),
    "metadata_log_kb": ("The metadata log, KB", max, 1.1),
    "p50_ms": ("p50 wait without a fault, ms", median, 1.25),
    "p99_ms": ("p99 wait without a fault, ms", median, 1.25),
}
WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM = 420, 150, 50, 405, 26, 120


def read(path):
    with open(path) as file:
        return list(csv.DictReader(file))


def series(samples, name):
    wanted = (row for row in samples if not (name.endswith("_ms") and row["fault"]))
    return [(float(row["minute"]), float(row[name])) for row in wanted]


def judge(samples):
    """The first third of a run fills the logs and caches. A figure is flat if the last third is no worse than the second."""
    if len(samples) < 12:
        print("There are too few samples to tell whether anything grows.")
        return False
    checked, faults = sum(int(row["checked"]) for row in samples), sum(bool(row["fault"]) for row in samples)
    longest = max(samples, key=lambda row: float(row["max_ms"]))
    print(f"{samples[-1]['minute']} minutes, {faults} faults, {checked:,} records of `shoal bench` checked.")
    print(f"The longest wait was {longest['max_ms']} ms, at minute {longest['minute']} ({longest['fault'] or 'no fault'}).\n")
    print("| | First third | Second | Last | |\n|---|--:|--:|--:|---|")
    verdicts = []
    for name, (title, summary, factor) in FIGURES.items():
        values = [value for _, value in series(samples, name)]
        thirds = [summary(values[len(values) * n // 3 : len(values) * (n + 1) // 3]) for n in range(3)]
        verdicts.append(thirds[2] <= thirds[1] * factor)
        print(f"| {title} |", *(f"{third:,.1f} |" for third in thirds), "flat |" if verdicts[-1] else "GROWS |")
    return all(verdicts)


def panel(samples, name):
    points = series(samples, name)
    end, top = float(samples[-1]["minute"]), max(value for _, value in points)

    def x(minute):
        return LEFT + (RIGHT - LEFT) * minute / end

    faults = "".join(f"M{x(float(row['minute'])):.0f} {BOTTOM}v4" for row in samples if row["fault"])
    line = " ".join(f"{x(minute):.1f},{BOTTOM - (BOTTOM - TOP) * value / top:.1f}" for minute, value in points)
    return [
        text(LEFT, 16, FIGURES[name][0]),
        text(LEFT - 6, TOP + 4, f"{top:,.0f}", "end") + text(LEFT - 6, BOTTOM + 4, 0, "end"),
        text(LEFT, BOTTOM + 18, "faults", colour="#d1600f") + text(RIGHT, BOTTOM + 18, f"{end:.0f} minutes", "end"),
        f'<path d="M{LEFT} {TOP}H{RIGHT}M{LEFT} {BOTTOM}H{RIGHT}" stroke="#ddd"/><path d="{faults}" stroke="#d1600f"/>',
        f'<polyline points="{line}" fill="none" stroke="#0b6fb8"/>',
    ]


def plot(samples):
    width, height = 2 * WIDTH, len(FIGURES) // 2 * HEIGHT
    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {height}" font-family="sans-serif" font-size="12">',
        f'<rect width="{width}" height="{height}" fill="#fff"/>',
    ]
    for n, name in enumerate(FIGURES if samples else []):
        parts += [f'<g transform="translate({n % 2 * WIDTH} {n // 2 * HEIGHT})">', *panel(samples, name), "</g>"]
    return "\n".join([*parts, "</svg>\n"])
