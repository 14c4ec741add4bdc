// The event timeline, and the tables of topics and groups. What needs attention comes first.

import { clock, count, el, heading, link, millis, whole } from "./dom.js";

const MOST_ROWS = 50;
const NAMES = new Set(["Topic", "Topics", "Group", "Client", "Member", "Key", "Value", "Headers", "Event"]);

export function timeline(events) {
  const when = ms => {
    const day = new Date(ms).toLocaleDateString("en-GB", { day: "numeric", month: "short" });
    return Date.now() - ms > 12 * 3600_000 ? `${day} ${clock(ms / 1000)}` : clock(ms / 1000);
  };
  const entry = event => el(`li.${event.trouble ? "trouble" : ""}`,
    el("time", { title: new Date(event.unix_ms).toISOString() }, when(event.unix_ms)),
    event.took_ms !== null && el("span.took", `committed in ${millis(event.took_ms)}`),
    el("p", event.text));
  return [heading("What the cluster did", el("span.note", "Newest first")), el("ol", events.toReversed().map(entry))];
}

export const state = ({ offline, read_only, short, moving }) => [
  offline > 0 && el("span.pill.dead", `${whole(offline)} offline`),
  read_only > 0 && el("span.pill.dead", `${whole(read_only)} read-only`),
  short > 0 && el("span.pill.ailing", `${whole(short)} short of a copy`),
  offline + read_only + short === 0 && el("span.pill.up", "in sync"),
  moving > 0 && el("span.pill", `${whole(moving)} moving`),
];

export function topics(all, filter) {
  const trouble = ({ partitions: it }) => (it.offline ? 3 : it.read_only ? 2 : it.short ? 1 : 0);
  const internal = topic => topic.name.startsWith("__");
  return filtered(["Topic", ">Partitions", ">Copies", "State"], all.toSorted((a, b) => trouble(b) - trouble(a) || internal(a) - internal(b)), filter,
    topic => [link({ topic: topic.name }), whole(topic.partitions.total), topic.copies, state(topic.partitions)],
    ["No topics yet. Make one with ", el("code", "shoal topic create NAME"), "."]);
}

export function groups(answer, filter) {
  if (!answer?.list) return el("p.empty", answer ? `The groups are not known: ${answer.trouble}.` : "Asking the brokers.");
  const rows = answer.list.toSorted((a, b) => b.lag - a.lag);
  const lag = group => (group.lag === null ? "–" : [whole(group.lag), el("meter", { max: rows[0].lag || 1, value: group.lag })]);
  return [
    filtered(["Group", "State", ">Members", "Topics", ">Lag"], rows, filter,
      group => [link({ group: group.name }), el(`span.pill.${group.state === "Stable" ? "up" : ""}`, group.state), group.members, group.topics.join(", "), lag(group)],
      "No consumer groups."),
    answer.unanswered.length > 0 && el("p.empty", `${count(answer.unanswered.length, "broker")} did not answer, so some may be missing.`),
    answer.is_partial && el("p.empty", "Some may be missing, because their coordinator is down or has just moved, or this user may not describe them."),
  ];
}

function filtered(headings, items, filter, cells, ifEmpty) {
  const matching = items.filter(item => item.name.toLowerCase().includes(filter.trim().toLowerCase()));
  return [
    table(headings, matching.slice(0, MOST_ROWS), cells, items.length ? "Nothing matches." : ifEmpty),
    matching.length > MOST_ROWS && el("p.empty", `${whole(matching.length - MOST_ROWS)} more; filter to find them.`),
  ];
}

// A heading that starts with ">" makes a column of numbers. Columns of names give way, so that the numbers stay in view.
export function table(headings, items, cells, ifEmpty) {
  if (items.length === 0) return el("p.empty", ifEmpty);
  const kind = text => (text[0] === ">" ? "number" : NAMES.has(text) ? "name" : "");
  const row = (tag, contents) => el("tr", contents.map((content, at) => el(`${tag}.${kind(headings[at])}`, content)));
  return el("table", el("thead", row("th", headings.map(text => text.replace(">", "")))), el("tbody", items.map(item => row("td", cells(item)))));
}
