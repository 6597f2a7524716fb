import { $, atLeast, duration, html, number, severities, show, size, svg, toneOf } from "./dom.js";

const stalledAfter = 5; // seconds, as in `twinbox status`

// hindrance says why a side isn't simply serving.
function hindrance(side) {
  if (side.error) return "no answer";
  if (side.standing_by) return "refused: standing by";
  if (side.replaced) return "replaced: out of service";
  if (side.awaits_disk) return "empty disk: defers mail";
  if (side.unready) return "no accounts: defers mail";
  if (side.disk_stalled_seconds > stalledAfter) return "waits for its disk";
  if (side.disk_full) return "disk full: defers mail";
  if (!side.ready || (side.refilling && !side.linked)) return "takes mail, but no IMAP";
  if (side.accounts_set_aside || (side.accounts_unfilled && !side.linked)) return "IMAP for only some accounts";
  return "";
}

// headline is the badge's text. "linked" alone would pass for "all is well".
function headline({ state, health, sides }) {
  if (state !== "linked" || health === 0) return state;
  const [a, b] = sides.map(hindrance);
  return (a === b && a) || severities[health];
}

export function showPair(pair) {
  const tone = toneOf(pair), answering = pair.sides.find((side) => !side.error);
  $("#pair").classList.remove("stale");
  $("#name").textContent = pair.name || "This pair";
  Object.assign($("#state"), { className: `badge ${tone}`, textContent: headline(pair) });
  show($("#problems"), ...pair.problems.map((problem) => html("li", { class: severities[problem.health] }, problem.text)),
    ...(pair.notes ?? []).map((note) => html("li", { class: "quiet" }, `Note from side ${note.side}: ${note.text}`)),
    ...pair.sides.flatMap((side) => (side.warnings ?? []).map((text) => html("li", { class: "quiet" }, `Side ${side.side}: ${text}`))));
  pair.sides.forEach((side, i) => showSide(side, pair.sides[1 - i]));

  const linked = pair.state !== "apart";
  $("#link").className = linked ? "ok" : "warning";
  $("#link span").textContent = `${linked ? "linked" : "apart"} for ${duration(Math.ceil(answering.for_seconds))}`;

  const late = (key) => pair.sides.some((side) => side.linked && !side.peer_keeps_up && side.backlog[key] > 0);
  const clock = (stage, after, undone) => {
    if (pair.sides.some((side) => side.error)) return "unknown";
    if (!pair.sides.every((side) => side[stage])) return "not yet";
    return undone ? "no longer" : `after ${duration(after)}`;
  };
  show($("#clocks"), ...(linked ? [
    html("li", {}, `Every mailbox current: ${clock("current", answering.current_after_seconds, late("changes"))}`),
    html("li", {}, `Backlog safe on both disks: ${clock("caught_up", answering.safe_after_seconds, late("changes") || late("messages"))}`)] : []));

  $("#catch-up").hidden = !pair.catch_up;
  if (pair.catch_up) {
    const { done, eta_seconds: eta } = pair.catch_up;
    $("#catch-up progress").value = done;
    $("#catch-up span").textContent = `${Math.floor(100 * done)}%${eta ? `, about ${duration(Math.ceil(eta))} to go` : ""}`;
  }
  plot("rate", pair.sides, number, 10);
  plot("lag", pair.sides, duration, 0.01);
  plot("messages", pair.sides, number, 10);
}

// showUnknown takes away all that was shown of a pair. With no reason, the pair has only just been asked.
export function showUnknown(name, why) {
  $("#pair").classList.add("stale");
  $("#name").textContent = name || "This pair";
  Object.assign($("#state"), { className: "badge down", textContent: why ? "no answer" : "asking" });
  $("#link").className = "";
  show($("#problems"), why && html("li", { class: "critical" }, why));
  for (const selector of ["#side-a", "#side-b", "#link span", "#clocks", "#plots svg", "figcaption span"]) {
    document.querySelectorAll(selector).forEach((node) => node.replaceChildren());
  }
  $("#catch-up").hidden = true;
}

// alone shows how many messages only one side has. See Pair.Counts in the package status.
function alone(messages, side, peer) {
  const uncounted = side.error || side.peer_declared_gone || side.rebuilding || peer.refilling;
  return uncounted ? atLeast(messages) : number(messages);
}

function showSide(side, peer) {
  const figure = (label, value) => html("div", {}, html("dd", {}, value), html("dt", {}, label));
  const { backlog } = side;
  const note = (hindrance(side) || "serving") + (side.error ? "" : ` · up ${duration(Math.ceil(side.uptime_seconds))}`);
  const used = typeof side.disk_used === "number" ? `${Math.floor(100 * side.disk_used)}%` : "?";
  show($(`#side-${side.side}`),
    html("h3", {}, `Side ${side.side}`, html("span", { class: "quiet" }, note)),
    !side.error && html("dl", {},
      figure("deliveries", `${number(side.deliveries_per_second)}/s`),
      figure("on this disk only", alone(backlog.messages, side, peer)),
      figure("on the peer only", alone(Math.max(side.bodies_awaited, peer.backlog.messages), peer, side)),
      figure("its peer", !side.linked ? "away" : side.peer_keeps_up ? "keeps up" : `${duration(side.peer_behind_seconds)} behind`),
      figure("waiting for up to", backlog.oldest_seconds < 1 ? "–" : duration(Math.round(backlog.oldest_seconds))),
      figure(side.disk_full ? "stored: disk full" : `stored: disk ${used}`, size(side.stored_bytes))));
}

// roundUp returns the next of 1, 2, 4, 6, 10, 20 and so on, whose halves are round too.
function roundUp(n) {
  const power = 10 ** Math.floor(Math.log10(n));
  return power * [1, 2, 4, 6, 10].find((step) => step * power >= n);
}

// plot draws one figure of both sides' samples, which are a second apart. Time spent apart is shaded.
function plot(key, sides, format, least) {
  const node = $(`#${key}`), histories = sides.map((side) => side.history ?? []);
  const longest = histories.reduce((h, other) => (other.length > h.length ? other : h));
  const minutes = Math.max(1, Math.ceil(longest.length / 60));
  const left = 46, right = node.clientWidth - 2, top = 12, bottom = node.clientHeight - 18;
  const step = (right - left) / (60 * minutes);
  const highest = roundUp(Math.max(least, ...histories.flat().map((sample) => sample[key])));
  const x = (history, i) => right - step * (history.length - 1 - i);
  const y = (value) => bottom - (bottom - top) * value / highest;

  node.replaceChildren(
    ...longest.flatMap((sample, i) => (sample.linked || i === 0 ? [] :
      svg("rect", { x: x(longest, i - 1), width: step, y: top, height: bottom - top, "shape-rendering": "crispEdges" }))),
    ...[0, highest / 2, highest].flatMap((value) => [
      svg("line", { x1: left, x2: right, y1: y(value), y2: y(value) }),
      svg("text", { x: left - 6, y: y(value) + 4, "text-anchor": "end" }, format(value))]),
    svg("text", { x: left, y: bottom + 15 }, `${minutes} min ago`),
    svg("text", { x: right, y: bottom + 15, "text-anchor": "end" }, "now"),
    ...histories.map((history, s) =>
      svg("polyline", { class: sides[s].side, points: history.map((sample, i) => `${x(history, i)},${y(sample[key])}`).join(" ") })));
  show(node.parentNode.querySelector("figcaption span"), ...histories.map((history, s) =>
    history.length > 0 && html("b", { class: sides[s].side }, `${sides[s].side} ${format(history.at(-1)[key])}`)));
}
