"""A table as a plot in SVG. The first column is x, and each other is a line."""

import math

WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM = 720, 260, 60, 540, 36, 220
COLOURS = ["#0b6fb8", "#d1600f", "#2a8f5a", "#8a4fb0", "#b0304f", "#666666"]


def scaled(low, high, start, end, warp):
    return lambda value: round(start + (end - start) * (warp(value) - warp(low)) / (warp(high) - warp(low)), 1)


def text(x, y, words, anchor="start", colour="#333"):
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def draw(title, log_ticks, header, rows):
    """y is always logarithmic, and x is if it has `log_ticks`."""
    lines = [[(float(row[0]), float(row[n])) for row in rows if row[n]] for n in range(1, len(header))]
    xs, ys = zip(*(point for line in lines for point in line))
    decades = range(math.floor(math.log10(min(ys))), math.ceil(math.log10(max(ys))) + 1)
    x = scaled(min(xs), max(xs), LEFT, RIGHT, math.log if log_ticks else float)
    y = scaled(10 ** decades[0], 10 ** decades[-1], BOTTOM, TOP, math.log)

    yield f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="12">'
    yield f'<rect width="{WIDTH}" height="{HEIGHT}" fill="#fff"/>'
    yield text(LEFT, 18, title)
    for level in (10**decade for decade in decades):
        yield f'<path d="M{LEFT} {y(level)}H{RIGHT}" stroke="#ddd"/>' + text(LEFT - 6, y(level) + 4, f"{level:,}", "end")
    for tick in log_ticks or range(0, int(max(xs)) + 1, 10 if max(xs) < 100 else 20 if max(xs) < 240 else 60):
        yield text(x(tick), BOTTOM + 16, f"{tick:,}", "middle")
    yield text((LEFT + RIGHT) / 2, BOTTOM + 33, header[0], "middle")
    for n, (name, line, colour) in enumerate(zip(header[1:], lines, COLOURS)):
        points = " ".join(f"{x(a)},{y(b)}" for a, b in line)
        yield f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="1.5"/>'
        yield text(RIGHT + 14, TOP + 10 + 18 * n, name, colour=colour)
    yield "</svg>\n"
