// Racks and their brokers. A few brokers get a card each; hundreds get a square each, and tell the rest
// when pointed at. A state is shown by a word or a shape as well as by its colour.

import { brief, count, el, heading, legend, whole } from "./dom.js";

const MOST_CARDS = 18;
export const STATES = { up: "up", catching_up: "catching up", lagging: "lagging", full: "disk full", demoted: "too slow", stopped: "stopped", dead: "dead" };

export const isLive = broker => broker.state !== "dead" && broker.state !== "stopped";

export function map(status, rates) {
  const racks = new Map();
  for (const broker of status.brokers) racks.set(broker.rack, [...(racks.get(broker.rack) ?? []), broker]);
  const names = [...racks.keys()].sort((a, b) => a.localeCompare(b, "en", { numeric: true }));
  const dense = status.brokers.length > MOST_CARDS;
  const tile = broker => (dense ? square : card)(broker, role(broker, status), rates[broker.id] ?? 0);
  const states = Object.entries(STATES).filter(([state]) => status.brokers.some(broker => broker.state === state));
  return [
    heading("Racks and brokers",
      status.controller === null && names.length > 0 && el("span.note", "As last known"),
      status.budget_spent_percent > 0 && el("span.note", `${status.budget_spent_percent}% of the reaction budget is spent`),
      dense && legend([...states, ["voter", "voter"], ["controller", "controller"]])),
    names.length === 0 && el("p.empty", "This broker knows of no others yet."),
    el(`div.racks.${dense ? "dense" : ""}.${status.controller === null ? "stale" : ""}`,
      names.map(name => rack(name, racks.get(name), tile))),
  ];
}

function rack(name, brokers, tile) {
  const live = brokers.filter(isLive).length;
  const state = live === 0 ? "dead" : brokers.every(broker => broker.state === "up") ? "up" : "ailing";
  const summary = live === 0 ? "down" : live < brokers.length ? `${live} of ${brokers.length} up` : `${live} up`;
  const leaders = brokers.reduce((sum, broker) => sum + broker.leaders, 0);
  return el(`div.rack.${state}`, { "data-rack": name },
    el("h3", el("span.name", name), el("span.note", count(leaders, "leader")), el("span.pill", summary)),
    el("div.tiles", brokers.map(tile)));
}

function role({ id }, status) {
  return id === status.controller ? "controller" : status.voters.includes(id) ? "voter" : "";
}

function attributes(broker, role, rate) {
  const lines = [
    `Broker ${broker.id}: ${[STATES[broker.state], role, broker.draining && "draining", broker.in_maintenance && "in maintenance"].filter(Boolean).join(", ")}`,
    broker.cause && `Since ${new Date(broker.since_unix_ms).toLocaleTimeString()}: ${broker.cause}`,
    broker.hold_down_s > 0 && `Gets no new work until it has served for ${whole(broker.hold_down_s)} s`,
    broker.address,
    `Leads ${whole(broker.leaders)} of its ${count(broker.copies, "partition")}`,
    broker.copies_behind > 0 && `${whole(broker.copies_behind)} not in sync`,
    isLive(broker) && `${count(rate, "record")} a second`,
  ];
  const tip = lines.filter(Boolean).join("\n");
  return { href: `#broker=${broker.id}`, "data-broker": broker.id, "data-tip": tip, "aria-label": tip };
}

function card(broker, role, rate) {
  const detail = {
    up: `${count(broker.leaders, "leader")} · ${brief(rate)}/s`,
    catching_up: `${whole(broker.copies - broker.copies_behind)} of ${whole(broker.copies)} in sync`,
  };
  return el(`a.tile.${broker.state}`, attributes(broker, role, rate),
    el("b", broker.id),
    el("div",
      el("span.state", STATES[broker.state]),
      el("span.detail", detail[broker.state] ?? `holds ${count(broker.copies, "partition")}`)),
    broker.draining && el("span.badge", "draining"),
    broker.in_maintenance && el("span.badge", "maintenance"),
    broker.state === "up" && broker.hold_down_s > 0 && el("span.badge", "held down"),
    role && el(`span.badge.${role}`, role));
}

function square(broker, role, rate) {
  return el(`a.tile.${broker.state}.${role}.${broker.draining ? "draining" : ""}`, attributes(broker, role, rate), broker.id);
}
