// The pages for one topic, group or broker. The address's fragment names the page, as in #topic=trips&partition=3&from=-50.

import { bytes, count, el, figure, heading, link, show, whole } from "./dom.js";
import { state, table } from "./lists.js";
import { STATES } from "./map.js";

const ASK_EVERY_MS = 3000;
const PARTITIONS_SHOWN = 100;
const KINDS = { topic: topicPage, group: groupPage, broker: brokerPage };
const byId = id => document.getElementById(id);

// Each visit to a page has its own, so that a late answer is never shown on another page.
let visit;

async function ask(path, parameters) {
  try {
    const url = new URL(`${path}.json?${new URLSearchParams(parameters)}`, import.meta.url);
    const response = await fetch(url, { signal: AbortSignal.timeout(30_000) });
    return response.ok ? { ...(await response.json()), at: Date.now() } : { trouble: (await response.text()).trim() };
  } catch {
    return { trouble: "the broker that serves this page does not answer" };
  }
}

export function navigate(redraw) {
  const given = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  const kind = Object.keys(KINDS).find(it => it in given);
  const known = kind && visit?.kind === kind && visit.given[kind] === given[kind] ? visit.answer : undefined;
  const mine = (visit = kind && { kind, given, answer: known });
  byId("details").hidden = !kind;
  byId("home").hidden = Boolean(kind);
  byId("browser").hidden = kind !== "topic";
  redraw();
  if (!kind) return;
  const follow = async () => {
    if (visit !== mine) return;
    [mine.before, mine.answer] = [mine.answer, await ask(kind, given)];
    setTimeout(follow, ASK_EVERY_MS);
    redraw();
  };
  follow();
  if (kind !== "topic") return;
  byId("partition").value = given.partition ?? "0";
  byId("from").value = given.from ?? "";
  byId("seek").onsubmit = event => {
    event.preventDefault();
    const wanted = { ...given, partition: Number(byId("partition").value), from: byId("from").value.trim() || "-50" };
    history.pushState(null, "", `#${new URLSearchParams(wanted)}`);
    navigate(redraw);
  };
  show("records", el("p.empty", "from" in given ? "Reading." : "Looking joins no group, and commits nothing."));
  if ("from" in given) ask("records", { partition: 0, ...given }).then(answer => visit === mine && show("records", records(answer, given)));
}

// Returns whether a page is open.
export function drawDetails(overview) {
  if (!visit) return false;
  const { kind, given, answer } = visit;
  const page = KINDS[kind](overview, answer?.trouble ? undefined : answer, visit);
  show("subject", el("h1", el("span.note", kind), given[kind]),
    answer?.trouble && el("p.warning", `Not shown: ${answer.trouble}.`), !answer && el("p.empty", "Asking the brokers."));
  show("facts", page.figures);
  show("tables", page.tables);
  return true;
}

const panel = (title, ...contents) => el("section.panel", heading(title), el("div.scrolls", contents));
const offset = text => (text === null ? "–" : BigInt(text).toLocaleString("en"));
const brokerLink = id => link({ broker: id }, String(id));
const sum = (items, key) => items.reduce((total, item) => total + item[key], 0);

// A broker that has restarted, or that did not answer before, adds nothing.
function rate(now, before, seconds, key) {
  const gains = Object.keys(now).map(id => (now[id] && before[id] ? Math.max(0, now[id][key] - before[id][key]) : 0));
  return gains.reduce((a, b) => a + b, 0) / seconds;
}

function topicPage(overview, topic, { given, before }) {
  if (!topic) return {};
  const { topic: name } = given, first = Number(given.first ?? 0);
  const loads = Object.values(topic.by_broker).filter(Boolean);
  const silent = Object.keys(topic.by_broker).length - loads.length;
  const perSecond = key => rate(topic.by_broker, before.by_broker, (topic.at - before.at) / 1000, key);
  const hasRates = before?.by_broker && topic.at > before.at;
  const summary = overview.status.topics.find(it => it.name === name);
  const readers = overview.groups?.list?.filter(group => group.topics.includes(name)) ?? [];
  const partition = it => [
    link({ ...given, partition: it.partition, from: "-50" }, String(it.partition)),
    it.leader === null ? el("span.pill.dead", "none") : brokerLink(it.leader),
    it.copies.map(id => el(`span.pill.${it.in_sync.includes(id) ? "up" : "ailing"}`, String(id), !it.in_sync.includes(id) && " behind")),
    offset(it.start), offset(it.end),
  ];
  const last = first + topic.partitions.length;
  return {
    figures: [
      figure("Partitions", whole(topic.partition_count), summary && `× ${summary.copies} copies`, summary && state(summary.partitions)),
      figure("Size", bytes(sum(loads, "led_bytes")), "", `${bytes(sum(loads, "stored_bytes"))} with copies${silent ? `, without ${count(silent, "broker")}` : ""}`),
      figure("Records written", hasRates ? whole(perSecond("records_in")) : "–", "a second",
        hasRates && `${bytes(perSecond("bytes_in"))}/s in, ${bytes(perSecond("bytes_out"))}/s out`),
    ],
    tables: [
      panel("Partitions", table([">Partition", ">Leader", "Copies", ">Start", ">End"], topic.partitions, partition, "There are none so high."),
        topic.partition_count > PARTITIONS_SHOWN && el("p.empty", `${whole(first)} to ${whole(last - 1)} of ${whole(topic.partition_count)}. `,
          first > 0 && link({ ...given, first: Math.max(0, first - PARTITIONS_SHOWN) }, "Earlier"), " ",
          last < topic.partition_count && link({ ...given, first: last }, "Later"))),
      el("div.stack",
        panel("Groups that read it", table(["Group", ">Lag in all topics"], readers.slice(0, 50),
          group => [link({ group: group.name }), group.lag === null ? "–" : whole(group.lag)], "None that this user may see.")),
        panel("Configs of its own", table(["Config", "Value"], topic.configs?.filter(it => !it.is_default) ?? [], it => [it.name, it.value],
          topic.configs ? "It has the defaults." : "This user may not see them."))),
    ],
  };
}

function records(answer, given) {
  if (answer.trouble) return el("p.warning", `Not shown: ${answer.trouble}.`);
  const part = it => (it === null ? el("span.note", "null") : [
    el("bdi", it.text), it.is_binary && el("span.note", " binary"), it.more_bytes > 0 && el("span.note", ` and ${bytes(it.more_bytes)} more`),
  ]);
  const row = it => [
    offset(it.offset), (it.unix_ms >= 0 && new Date(it.unix_ms).toJSON()) || String(it.unix_ms), part(it.key), part(it.value),
    [it.headers.map(([key, value]) => el("div", part(key), ": ", part(value))), it.more_headers > 0 && el("span.note", `${whole(it.more_headers)} more`)],
  ];
  return [
    table([">Offset", "Time", "Key", "Value", "Headers"], answer.records, row, "There are no records from there on."),
    el("p.empty", `The partition starts at ${offset(answer.start)} and ends at ${offset(answer.end)}. `,
      answer.open_transaction_at && el("span", `A transaction is open at offset ${answer.open_transaction_at}, so nothing later is shown.`),
      answer.next && link({ ...given, from: answer.next }, "Next")),
  ];
}

function groupPage(_, answer) {
  if (!answer) return {};
  const { group, member_count, position_count } = answer;
  const known = n => (n === null ? "–" : whole(n));
  const position = it => [
    link({ topic: it.topic }), String(it.partition),
    it.committed < 0 ? "–" : link({ topic: it.topic, partition: it.partition, from: it.committed }, whole(it.committed)), known(it.end), known(it.lag),
  ];
  const more = (total, shown) => total > shown.length && el("p.empty", `${whole(total - shown.length)} more.`);
  return {
    figures: [
      figure("Lag", known(group.lag), "records", `in ${count(position_count, "partition")}`),
      figure("Members", whole(member_count), "", `${group.state}, ${group.protocol} protocol`),
      figure("Coordinator", ["Broker ", brokerLink(group.coordinator)], "", ""),
    ],
    tables: [
      panel("Partitions, the furthest behind first",
        table(["Topic", ">Partition", ">Committed", ">End", ">Lag"], group.positions, position, "It has committed no offsets."),
        more(position_count, group.positions)),
      panel("Members", table(["Client", "Host", "Member"], group.members, it => [it.client, it.host, it.id], "It has none."), more(member_count, group.members)),
    ],
  };
}

function brokerPage({ status, traffic, events }, loads, { given }) {
  const broker = status.brokers.find(it => String(it.id) === given.broker);
  if (!broker) return { tables: el("p.warning", "The cluster has no such broker.") };
  const role = broker.id === status.controller ? ", controller" : status.voters.includes(broker.id) ? ", voter" : "";
  const topic = it => [link({ topic: it.name }), whole(it.leaders), whole(it.copies), bytes(it.stored_bytes)];
  const shown = loads?.largest.slice(0, 100) ?? [];
  const further = loads ? loads.largest.length + loads.left_out - shown.length : 0;
  const named = new RegExp(`\\bbrokers? (\\d+, )*${broker.id}\\b`);
  return {
    figures: [
      figure("State", STATES[broker.state], broker.draining ? "draining" : broker.in_maintenance && "in maintenance", broker.cause ?? `${broker.address} in ${broker.rack}${role}`),
      figure("Leads", whole(broker.leaders), `of ${whole(broker.copies)}`, `${whole(broker.copies_behind)} not in sync`),
      figure("Stores", loads ? bytes(loads.stored_bytes) : "–", "", ""),
      figure("Records written", traffic.trouble && !(broker.id in traffic.by_broker) ? "?" : whole(traffic.by_broker[broker.id] ?? 0), "a second", ""),
    ],
    tables: [
      loads && panel("Topics, the largest first", table(["Topic", ">Leaders", ">Copies", ">Stored"], shown, topic, "It holds no copy."),
        further > 0 && el("p.empty", `${whole(further)} more.`)),
      panel("Recent events that name it", table(["Time", "Event"], events.filter(it => named.test(it.text)).toReversed(),
        it => [new Date(it.unix_ms).toLocaleString("en-GB"), it.text], "None.")),
    ],
  };
}
