// Lines over the last minutes, with a mark wherever the controller answered trouble.

import { clock, el } from "./dom.js";

const HEIGHT = 168;
const PAD = { left: 52, right: 8, top: 10, bottom: 22 };

// `lines` are {key, kind, label, filled}. A second without a value is a gap in a line, and zero in a filled one.
export function chart({ width, traffic, events, lines, format, pointer }) {
  const to = traffic.until - 1;
  const span = Math.min(300, Math.max(30, to - (traffic.seconds[0]?.unix ?? to)));
  const byTime = new Map(traffic.seconds.map(second => [second.unix, second]));
  const times = Array.from({ length: span + 1 }, (_, at) => to - span + at);
  const value = (line, unix) => byTime.get(unix)?.[line.key] ?? (line.filled ? 0 : null);

  const step = roundUp(Math.max(3, ...lines.flatMap(line => times.map(unix => value(line, unix)))) / 3);
  const [right, floor] = [width - PAD.right, HEIGHT - PAD.bottom];
  const x = unix => +(right - ((to - unix) / span) * (right - PAD.left)).toFixed(1);
  const y = amount => +(floor - (amount / (3 * step)) * (floor - PAD.top)).toFixed(1);
  const upright = (kind, unix) => el(`line.${kind}`, { x1: x(unix), x2: x(unix), y1: PAD.top, y2: floor });

  const draw = line => {
    const point = unix => `${value(line, unix - 1) === null || unix === times[0] ? "M" : "L"}${x(unix)},${y(value(line, unix))}h0`;
    const d = times.filter(unix => value(line, unix) !== null).map(point).join("");
    return [line.filled && el(`path.area.${line.kind}`, { d: `${d}V${floor}H${PAD.left}Z` }), el(`path.line.${line.kind}`, { d })];
  };
  const tick = [10, 15, 30, 60, 120].find(seconds => (seconds / span) * width > 90) ?? 300;
  const pointed = pointer >= PAD.left && times[Math.round(((pointer - PAD.left) / (right - PAD.left)) * span)];
  const readings = lines.map(line => `${line.label}: ${value(line, pointed) === null ? "none" : format(value(line, pointed))}`);
  const happened = events.filter(event => event.trouble && Math.abs(event.unix_ms / 1000 - pointed) <= span / 100 + 0.5);
  const tip = pointed ? [clock(pointed), ...readings, ...happened.slice(0, 3).map(event => event.text)].join("\n") : "";

  return el("svg.chart", { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "data-tip": tip },
    [0, 1, 2, 3].map(n => [
      el("line.grid", { x1: PAD.left, x2: right, y1: y(n * step), y2: y(n * step) }),
      el("text.amount", { x: PAD.left - 8, y: y(n * step) + 4 }, n ? format(n * step) : "0"),
    ]),
    times.filter(unix => unix % tick === 0 && x(unix) < right - 24).map(unix => el("text.time", { x: x(unix), y: HEIGHT - 4 }, clock(unix))),
    lines.map(draw),
    events.filter(event => event.trouble && event.unix_ms / 1000 > times[0]).map(event => upright("trouble", Math.min(to, event.unix_ms / 1000))),
    pointed && upright("pointer", pointed));
}

function roundUp(amount) {
  const power = 10 ** Math.floor(Math.log10(amount));
  return [1, 2, 2.5, 4, 5, 10].find(multiple => multiple * power >= amount) * power;
}
