import { $, html, number, plural, show, toneOf } from "./dom.js";

// Worst first.
const tones = {
  down: { mark: "×", label: "down" },
  critical: { mark: "!", label: "critical" },
  warning: { mark: "÷", label: "apart or warning" },
  busy: { mark: "»", label: "catching up" },
  ok: { mark: "", label: "healthy" },
};
const namedUpTo = 30; // pairs; more have no room for names
const listed = 5;

const linkTo = (pair) => `#pair=${encodeURIComponent(pair.name)}`;
const byName = new Intl.Collator("en", { numeric: true }).compare;

export function showFleet(fleet, selected) {
  const pairs = (fleet.pairs ?? []).toSorted((p, q) => byName(p.name, q.name));
  $("#fleet").hidden = pairs.length === 0 && !fleet.error;
  const sum = (key) => pairs.reduce((total, pair) => total + pair[key], 0);
  const exposed = sum("messages_on_one_disk"), uncounted = sum("uncounted");
  const counted = `${plural(exposed, "message")} on one disk only`;
  const unknown = `${exposed ? `at least ${counted}` : "mail on one disk only"}: unknown for ${plural(uncounted, "pair")}`;
  $("#totals").textContent = `${plural(pairs.length, "pair")} · ${number(sum("deliveries_per_second"))} deliveries a second · ` +
    (uncounted ? unknown : counted);
  showGrid(pairs, selected);

  const groups = Object.keys(tones).map((tone) => [tone, pairs.filter((pair) => toneOf(pair) === tone)]);
  show($("#legend"), ...groups.toReversed().map(([tone, group]) =>
    html("li", {}, html("span", { class: `cell ${tone}` }, tones[tone].mark), `${group.length} ${tones[tone].label}`)));

  const troubled = groups.flatMap(([tone, group]) => (tone === "ok" ? [] : group));
  const noted = pairs.filter((pair) => pair.notes?.length);
  show($("#worst"),
    fleet.error && html("li", { class: "warning" }, `The directory is away, which mail doesn't need: ${fleet.error}`),
    ...troubled.slice(0, listed).map((pair) =>
      html("li", { class: toneOf(pair) }, html("a", { href: linkTo(pair) }, pair.name), pair.problem)),
    troubled.length > listed && html("li", { class: "quiet" }, `and ${troubled.length - listed} more`),
    ...noted.slice(0, listed).map((pair) =>
      html("li", { class: "quiet" }, html("a", { href: linkTo(pair) }, pair.name), `Note: ${pair.notes[0].text}`)),
    noted.length > listed && html("li", { class: "quiet" }, `and ${noted.length - listed} more with notes`));
}

// showGrid keeps the cells that it has, so that hovering and the keyboard's focus last.
function showGrid(pairs, selected) {
  const grid = $("#grid"), few = pairs.length <= namedUpTo, wanted = $("#find").value.toLowerCase();
  grid.classList.toggle("few", few);
  if (grid.children.length !== pairs.length) grid.replaceChildren(...pairs.map(() => html("a", {})));
  pairs.forEach((pair, i) => {
    const tone = toneOf(pair), title = `${pair.name}: ${pair.problem ?? "healthy"}`;
    Object.assign(grid.children[i], {
      href: linkTo(pair), title, ariaLabel: title, ariaCurrent: pair.name === selected,
      className: `cell ${tone}${pair.name.toLowerCase().includes(wanted) ? "" : " dim"}`,
      textContent: few ? `${tones[tone].mark} ${pair.name}` : tones[tone].mark,
    });
  });
}
