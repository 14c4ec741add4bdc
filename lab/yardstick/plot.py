"""The wait second by second through a fault, as SVG: a line for each run, and a colour for each system."""

from math import log10

WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM = 860, 420, 64, 840, 64, 370
KAFKA_COLOUR, COLOURS = "#d55e00", {"6c9468c": "#999999", "cfeff3c": "#009e73", "shoal": "#0072b2"}
LEAST_MS, MOST_MS = 5, 50_000
GRID = {10: "10 ms", 100: "100 ms", 1_000: "1 s", 10_000: "10 s"}


def text(x, y, words, anchor="start", colour="#333"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def waits_by_second(runs, fault_at_s, fault_for_s):
    """Each run is a system's name, and the p99 in milliseconds of the writes due in each second."""
    seconds = max(len(waits) for _, waits in runs)
    colours = {name: COLOURS.get(name, KAFKA_COLOUR) for name, _ in runs}

    def x(second):
        return LEFT + (RIGHT - LEFT) * second / seconds

    def y(ms):
        return BOTTOM - (BOTTOM - TOP) * log10(min(max(ms, LEAST_MS), MOST_MS) / LEAST_MS) / log10(MOST_MS / LEAST_MS)

    began, ended = x(fault_at_s), x(fault_at_s + fault_for_s)
    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="14">',
        f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>',
        f'<rect x="{began:.0f}" y="{TOP}" width="{ended - began:.0f}" height="{BOTTOM - TOP}" fill="#f1f1f1"/>',
        text(LEFT, 24, "p99 wait of the writes due in each second. One line is one run."),
        text(ended - 8, TOP + 18, "a rack has no power", "end"),
        text((LEFT + RIGHT) / 2, HEIGHT - 8, "seconds", "middle"),
    ]
    for ms, label in GRID.items():
        parts += [f'<path d="M{LEFT} {y(ms):.0f}H{RIGHT}" stroke="#ddd"/>', text(LEFT - 8, y(ms) + 5, label, "end")]
    parts += [text(x(second), BOTTOM + 20, second, "middle") for second in range(0, seconds + 1, 10)]
    parts += [text(LEFT + 140 * place, 48, f"— {name}", colour=colour) for place, (name, colour) in enumerate(colours.items())]
    for name, waits in sorted(runs, key=lambda run: run[0] == "shoal"):
        points = " ".join(f"{x(second + 0.5):.0f},{y(ms):.0f}" for second, ms in enumerate(waits))
        parts.append(f'<polyline points="{points}" fill="none" stroke="{colours[name]}" stroke-width="1.5" opacity="0.85"/>')
    return "\n".join([*parts, "</svg>\n"])
