import { $, html, plural, show } from "./dom.js";

const shown = 10;
// More are fetched than shown, to find a message that the other side has under another UID.
export const fetched = 40;

export function showNoMail(why) {
  $("#mail-note").textContent = why;
  showVerdict("");
  show($("#folders"));
}

export function showVerdict(text, tone = "down") {
  Object.assign($("#verdict"), { hidden: !text, className: `badge ${tone}`, textContent: text });
}

// verdict returns a text and a tone. Equal UIDs say nothing of the mail that has none yet, or of bodies.
function verdict(sides, folders) {
  if (sides.some((side) => side.error)) return ["unknown"];
  if (!folders.some(Boolean)) return [""];
  const same = (key) => folders[0]?.[key] === folders[1]?.[key];
  if (!["uidvalidity", "uidnext", "digest", "unnumbered"].every(same)) return ["different", "warning"];
  if (sides.some((side) => side.bodies_awaited || side.bodies_owed)) return ["bodies yet to cross", "warning"];
  if (folders[0].unnumbered || sides.some((side) => side.pending_changes)) return ["may differ", "warning"];
  return ["identical", "ok"];
}

// shows tells whether a side shows a UID in its folder, or returns undefined if it has listed only higher ones.
function shows(side, folder, uid) {
  const ranges = side.uid_ranges ?? [];
  if (ranges.some(([first, last]) => first <= uid && uid <= last)) return true;
  const listed = ranges.reduce((n, [first, last]) => n + last - first + 1, 0);
  return listed === folder.messages || uid > ranges[0]?.[0] ? false : undefined;
}

// absence returns the tag of a message that is not among the other side's newest.
function absence(message, side, folder, other, theirs) {
  let there = false;
  if (theirs && theirs.messages > (other.messages?.length ?? 0)) {
    there = theirs.uidvalidity === folder.uidvalidity ? shows(other, theirs, message.uid) : undefined;
  }
  if (there === undefined) return html("span", { class: "tag down" }, `unknown on ${other.side}`);
  return !there && html("span", { class: "tag warning lone" }, `${theirs?.unnumbered ? "numbered " : ""}only on ${side.side}`);
}

export function showMail({ sides }, name) {
  const folders = sides.map((side) => side.folders?.find((folder) => folder.name === name));
  showVerdict(...verdict(sides, folders));
  $("#mail-note").textContent = "Newest first. The sides issue UIDs from alternating blocks of 1,024, so a UID never names two messages.";
  show($("#folders"), ...sides.map((side, i) => column(side, folders[i], sides[1 - i], folders[1 - i])));
}

function column(side, folder, other, theirs) {
  // The account's home has the first block.
  const home = side.home ? side : other, guest = home === side ? other : side;
  const lane = (uid) => (Math.floor((uid - 1) / 1024) % 2 ? guest : home).side;
  const summary = side.error ?? (!folder ? "has no such folder" : [
    plural(folder.messages, "message"), `UIDNEXT ${folder.uidnext}`,
    folder.unnumbered > 0 && `${folder.unnumbered} not numbered yet`, folder.served_alone && "served alone",
    side.bodies_awaited > 0 && `lacks the bodies of ${plural(side.bodies_awaited, "message")} in this account`,
  ].filter(Boolean).join(" · "));
  const row = (message) => {
    const twin = other.messages?.find(({ id }) => id === message.id), was = message.was ?? twin?.was;
    return html("li", {},
      html("span", { class: `tag uid ${lane(message.uid)}`, title: "UID" }, `${message.uid}`),
      html("span", { class: "subject" }, message.subject || "(no subject)"),
      html("span", { class: "quiet" }, (message.flags ?? []).join(" ")),
      was && html("span", { class: "tag busy promoted" }, `promoted: was ${was} on ${lane(was)}`),
      !other.error && !twin && folder && absence(message, side, folder, other, theirs));
  };
  return html("div", { class: `folder ${side.side}` },
    html("h3", {}, `Side ${side.side}`, html("span", { class: "quiet" }, summary)),
    html("ul", {}, ...(side.messages ?? []).slice(-shown).reverse().map(row)));
}
