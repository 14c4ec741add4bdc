// Building and updating elements, and writing numbers. Text only ever enters the page as text nodes,
// since clients choose the names of topics and groups.

const SVG = new Set(["svg", "path", "line", "text", "circle"]);

// el("div.tile.dead", {title: "..."}, child, ...). The attributes may be left out, and so is a false child.
export function el(name, ...rest) {
  const [tag, ...classes] = name.split(".");
  const node = SVG.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  if (classes.some(Boolean)) node.setAttribute("class", classes.filter(Boolean).join(" "));
  if (rest[0]?.constructor === Object) {
    for (const [key, value] of Object.entries(rest.shift())) node.setAttribute(key, value);
  }
  node.append(...shown(rest));
  return node;
}

const shown = children => children.flat(Infinity).filter(child => child || child === 0);

// Changes only what differs, so that scrolling, selections and transitions survive each second's news.
export function show(id, ...children) {
  reconcile(document.getElementById(id), el("div", ...children));
}

function reconcile(old, fresh) {
  const wanted = [...fresh.childNodes];
  wanted.forEach((child, at) => {
    const present = old.childNodes[at];
    if (!present) return old.append(child);
    if (present.nodeName !== child.nodeName) return present.replaceWith(child);
    if (child.nodeType === Node.TEXT_NODE) return present.data === child.data || (present.data = child.data);
    for (const { name } of [...present.attributes]) child.hasAttribute(name) || present.removeAttribute(name);
    for (const { name, value } of child.attributes) present.getAttribute(name) === value || present.setAttribute(name, value);
    reconcile(present, child);
  });
  while (old.childNodes.length > wanted.length) old.lastChild.remove();
}

export const whole = n => Math.round(n).toLocaleString("en");
export const count = (n, noun) => `${whole(n)} ${noun}${n === 1 ? "" : "s"}`;
export const brief = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
export const clock = unix => new Date(unix * 1000).toLocaleTimeString("en-GB");
export const millis = ms => (ms >= 1000 ? `${+(ms / 1000).toFixed(1)} s` : `${+ms.toFixed(ms < 10 ? 1 : 0)} ms`);

export function bytes(n) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(n, 1)) / 3));
  return `${+(n / 1000 ** power).toPrecision(3)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

// The brokers' sentences mark commands with backticks.
export const prose = text => text.split("`").map((part, at) => (at % 2 ? el("code", part) : part));
export const heading = (title, ...rest) => el("div.heading", el("h2", title), rest);
export const legend = entries => el("div.legend", entries.map(([kind, label]) => el(`span.${kind}`, el("i"), label)));
export const figure = (label, value, unit, note) => el("div.panel", el("h2", label), el("b", value, " ", el("small", unit)), el("span.note", note));

// To another page of the dashboard. A name may be too long for its column, so pointing at it shows it whole.
export const link = (page, text = Object.values(page)[0]) => el("a", { href: `#${new URLSearchParams(page)}`, title: text }, text);
