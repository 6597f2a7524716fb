import { $, html, plural, show } from "./dom.js";

const shown = 10;
// More are fetched than shown, to tell whether the other side has a message further down.
export const fetched = 40;

export function showNoMail(why) {
  $("#mail-note").textContent = why;
  $("#verdict").hidden = true;
  show($("#folders"));
}

export function showMail({ sides }, name) {
  const folders = sides.map((side) => side.folders?.find((folder) => folder.name === name));
  const same = folders.every(Boolean) && ["uidvalidity", "uidnext", "digest"].every((key) => folders[0][key] === folders[1][key]);
  Object.assign($("#verdict"), {
    hidden: sides.some((side) => side.error) || !folders.some(Boolean),
    className: `badge ${same ? "ok" : "warning"}`, textContent: same ? "identical" : "different",
  });
  $("#mail-note").textContent = "Newest first. The sides issue UIDs from alternating blocks of 1,024, so a UID never names two messages.";
  show($("#folders"), ...sides.map((side, i) => column(side, folders[i], sides[1 - i])));
}

function column(side, folder, other) {
  // The account's home has the first block.
  const home = side.home ? side : other, guest = home === side ? other : side;
  const lane = (uid) => (Math.floor((uid - 1) / 1024) % 2 ? guest : home).side;
  const summary = side.error ?? (!folder ? "has no such folder" : [
    plural(folder.messages, "message"), `UIDNEXT ${folder.uidnext}`,
    folder.unnumbered > 0 && `${folder.unnumbered} not numbered yet`, folder.served_alone && "served alone",
  ].filter(Boolean).join(" · "));
  const row = (message) => {
    const twin = other.messages?.find(({ id }) => id === message.id), was = message.was ?? twin?.was;
    return html("li", {},
      html("span", { class: `tag uid ${lane(message.uid)}`, title: "UID" }, `${message.uid}`),
      html("span", { class: "subject" }, message.subject || "(no subject)"),
      html("span", { class: "quiet" }, (message.flags ?? []).join(" ")),
      was && html("span", { class: "tag busy promoted" }, `promoted: was ${was} on ${lane(was)}`),
      !other.error && !twin && html("span", { class: "tag warning lone" }, `only on ${side.side}`));
  };
  return html("div", { class: `folder ${side.side}` },
    html("h3", {}, `Side ${side.side}`, html("span", { class: "quiet" }, summary)),
    html("ul", {}, ...(side.messages ?? []).slice(-shown).reverse().map(row)));
}
