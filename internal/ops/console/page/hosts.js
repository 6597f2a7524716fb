import { $, html, plural, show, size } from "./dom.js";

const pulses = { alive: "ok", away: "warning", silent: "down" };

const button = (text, action, name, enabled) => html("button", { value: action, name, ...(enabled ? {} : { disabled: "" }) }, text);

const chip = (copy) => html("li", { class: copy.tone },
  html("a", { href: `#pair=${encodeURIComponent(copy.pair)}` }, `${copy.pair} ${copy.side}`),
  html("span", { class: "quiet" }, size(copy.bytes)), html("span", { class: "tag" }, copy.text));

// A card keeps its buttons while its copies change, or a click might land on one that has just been replaced.
function showCard(card, host, controls) {
  if (!card.firstChild) card.append(html("div", { class: "heading" }), html("ul", {}), html("div", { class: "heading" }));
  const [head, copies, buttons] = card.children, alive = host.pulse === "alive";
  card.className = `host ${pulses[host.pulse]}`;
  show(head, html("h3", {}, host.name), html("span", { class: "tag" }, alive && host.draining ? "draining" : host.pulse));
  show(copies, ...(host.copies?.map(chip) ?? [html("li", { class: "quiet" }, "no sides")]));
  show(buttons, button("Destroy", "destroy", host.name, controls && alive), button("Drain", "drain", host.name, controls && alive && !host.draining));
}

// keep gives a node so many children of a class, and returns them.
function keep(node, n, kind) {
  while (node.children.length < n) node.append(html("div", { class: kind }));
  while (node.children.length > n) node.lastChild.remove();
  return [...node.children];
}

function advice(copies, grace) {
  const has = (text) => copies.some((copy) => copy.text === text);
  if (has("copying a seed")) return "Another host of the same site copies the mail from the other side. It takes the seat only when it has nearly all.";
  if (has("out of reach")) return `The other sides serve on. If the host stays silent for ${grace}, its sides are replaced. A real fleet waits 15 minutes.`;
  if (copies.some((copy) => copy.tone !== "ok" && copy.tone !== "down")) return "Some sides are not in step with their peers yet.";
  if (has("replaced")) return "Every pair has two copies again, and nobody typed a command. Add a host, so that there is room for the next time.";
  return "Each pair has a side in both sites. Destroy a host, disks and all, and watch the fleet heal.";
}

// showHosts takes the demo's controls, or nothing if the page has no token.
export function showHosts({ hosts, pages }, controls) {
  const sites = Object.entries(Object.groupBy(hosts ?? [], (host) => host.site)), copies = (hosts ?? []).flatMap((host) => host.copies ?? []);
  $("#hosts").hidden = false;
  $("#host-totals").textContent = `${plural(hosts?.length ?? 0, "host")} in ${plural(sites.length, "site")}`;
  $("#host-hint").textContent = controls ? advice(copies, controls.grace) : "The buttons need the token: open the link that “twinbox up” printed.";
  Object.assign($("#host-load"), { disabled: !controls, value: controls?.load ? "stop" : "load", textContent: `${controls?.load ? "Stop" : "Start"} demo load` });
  show($("#pages"), ...(pages ?? []).map((page) => html("li", { class: "critical" }, `This would page somebody: ${page}`)));
  keep($("#sites"), sites.length, "site").forEach((node, i) => {
    const [name, own] = sites[i];
    if (!node.firstChild) node.append(html("div", { class: "heading" }), html("div", { class: "cards" }));
    show(node.firstChild, html("h3", {}, `Site ${name}`), button("Add a host", "add", name, controls));
    keep(node.lastChild, own.length, "host").forEach((card, j) => showCard(card, own[j], controls));
  });
}
