// Asks for the overview each second, and draws it.

import { chart } from "./chart.js";
import { drawDetails, navigate } from "./details.js";
import { brief, bytes, clock, count, el, figure, heading, legend, millis, prose, show, whole } from "./dom.js";
import { groups, timeline, topics } from "./lists.js";
import { isLive, map } from "./map.js";

const VERDICTS = { healthy: "Healthy", degraded: "Degraded", failing: "Failing" };
const byId = id => document.getElementById(id);

let overview, heardAt, pointer;

async function poll() {
  const answer = await fetch(new URL("overview.json", import.meta.url), { signal: AbortSignal.timeout(4000) })
    .then(response => (response.ok ? response.json() : null))
    .catch(() => null);
  setTimeout(poll, 1000);
  if (answer) [overview, heardAt] = [answer, Date.now() / 1000];
  // Old news must never pass for good news.
  document.body.className = answer ? answer.status.health : "lost";
  document.title = `${answer ? VERDICTS[answer.status.health] : "No contact"} · Shoal`;
  show("contact", answer ? "Live" : "No contact");
  show("verdict", answer ? verdict(answer.status) : lost());
  draw();
}

function verdict({ health, headline, findings }) {
  return [
    el("h1", el("span", VERDICTS[health]), headline),
    findings.length > 0 && el("ul", findings.map(({ what, advice }) => el("li", el("b", prose(what)), " ", prose(advice)))),
  ];
}

function lost() {
  return [
    el("h1", el("span", "No contact"), "The broker that serves this page does not answer."),
    el("ul", el("li", "The cluster may be fine: open another broker's dashboard. ", heardAt && `What follows is from ${clock(heardAt)}.`)),
  ];
}

function figures({ status, traffic }) {
  const { brokers, partitions, controller, voters } = status;
  const live = brokers.filter(isLive);
  const writable = partitions.total - partitions.offline - partitions.read_only;
  const known = controller !== null;
  return [
    figure("Brokers up", known ? whole(live.length) : "?", `of ${whole(brokers.length)}`, `in ${count(new Set(brokers.map(it => it.rack)).size, "rack")}`),
    figure("Partitions taking writes", known ? whole(writable) : "?", `of ${whole(partitions.total)}`,
      partitions.short > 0 ? `${whole(partitions.short)} short of a copy` : `in ${count(status.topics.length, "topic")}`),
    figure("Controller", known ? `Broker ${controller}` : "None", "",
      known ? `${live.filter(it => voters.includes(it.id)).length} of ${count(voters.length, "voter")} up` : count(voters.length, "voter")),
    ...trafficFigures(traffic),
  ];
}

// Traffic that was not told is unknown, and never zero.
function trafficFigures({ seconds, until, trouble }) {
  if (!until || trouble) {
    const why = until ? "not every broker could be asked" : "asking the brokers";
    return [figure("Records written", "?", "a second", why), figure("Slowest 1% of writes", "?", "", why)];
  }
  const last = seconds.find(second => second.unix === until - 1) ?? {};
  return [
    figure("Records written", whole(last.records ?? 0), "a second", `${bytes(last.bytes_in ?? 0)}/s in, ${bytes(last.bytes_out ?? 0)}/s out`),
    figure("Slowest 1% of writes", last.p99 ? millis(last.p99) : "–", "", last.p50 ? `median ${millis(last.p50)}` : "nothing is being written"),
  ];
}

function drawChart(id, title, format, lines) {
  const { traffic, events } = overview;
  const { left, width } = byId(id).querySelector("svg")?.getBoundingClientRect() ?? { left: 0, width: byId(id).clientWidth - 32 };
  const over = pointer && byId(id).contains(document.elementFromPoint(pointer.x, pointer.y));
  const marked = events.some(event => event.trouble && event.unix_ms / 1000 > traffic.until - 300);
  show(id,
    heading(title, legend([...lines.map(line => [line.kind, line.label]), ...(marked ? [["trouble", "failure"]] : [])])),
    traffic.until && !(traffic.trouble && traffic.seconds.length === 0) && chart({ width, traffic, events, lines, format, pointer: over ? pointer.x - left : -1 }),
    traffic.trouble && el("p.warning", traffic.trouble),
    marked && traffic.lacks_dead && el("p.note", "Lacks the traffic of brokers that died before this page was opened."));
}

function drawCharts() {
  if (!overview || byId("home").hidden) return drawTip();
  drawChart("throughput", "Throughput, a second", brief, [
    { key: "records", kind: "first", label: "records", filled: true },
    ...(overview.traffic.seconds.some(it => it.refused) ? [{ key: "refused", kind: "second", label: "refused batches" }] : []),
  ]);
  drawChart("wait", "Write wait, at the brokers", millis, [
    { key: "p50", kind: "first", label: "median" },
    { key: "p99", kind: "second", label: "slowest 1%" },
  ]);
  drawTip();
}

function drawTip() {
  const tip = byId("tip");
  const text = pointer && document.elementFromPoint(pointer.x, pointer.y)?.closest("[data-tip]")?.dataset.tip;
  tip.hidden = !text;
  if (!text) return;
  tip.textContent = text;
  const beside = (at, size, room) => `${Math.max(4, at + 14 + size > room ? at - 14 - size : at + 14)}px`;
  tip.style.left = beside(pointer.x, tip.offsetWidth, innerWidth);
  tip.style.top = beside(pointer.y, tip.offsetHeight, innerHeight);
}

function draw() {
  if (!overview) return;
  const { status } = overview;
  show("identity", status.cluster && `cluster ${status.cluster.slice(0, 8)} · `, `as broker ${status.seen_by} sees it · version ${status.version}`);
  if (drawDetails(overview)) return;
  show("figures", figures(overview));
  show("map", map(status, overview.traffic.by_broker));
  show("events", timeline(overview.events));
  show("topics", topics(status.topics, byId("topic-filter").value));
  show("groups", groups(overview.groups, byId("group-filter").value));
  drawCharts();
}

function point(at) {
  pointer = at;
  drawCharts();
}

addEventListener("pointermove", event => point({ x: event.clientX, y: event.clientY }));
document.documentElement.addEventListener("pointerleave", () => point(null));
addEventListener("input", draw);
addEventListener("resize", draw);
addEventListener("hashchange", () => navigate(draw));
navigate(draw);
poll();
