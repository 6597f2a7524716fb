import { $ } from "./dom.js";

// The walk through a merge: what to say, and which button comes next.
function advice({ load, cut, healed }) {
  if (cut) return ["heal", "Each side still takes mail and serves readers, under its own numbers. Watch the folder below drift apart under load, then heal the link."];
  if (healed) return [load ? "" : "load", "The sides merge by themselves. Where both had shown a folder, the mail that they numbered apart is promoted to fresh numbers, once."];
  if (!load) return ["load", "Start the load: mail then arrives on both sides, and a client on each keeps reading the folder below."];
  return ["cut", "While linked, both sides show every message under the same number. Now cut the link between them."];
}

// showDemo takes the controls' state, or nothing if the page has no token.
export function showDemo(state) {
  const [next, text] = state ? advice(state) : ["", "The demo's buttons need the admin token: open the link that “twinbox up” printed."];
  $("#demo").hidden = $("#hint").hidden = false;
  $("#hint").textContent = text;
  Object.assign($("#load"), { disabled: !state, value: state?.load ? "stop" : "load", textContent: `${state?.load ? "Stop" : "Start"} demo load` });
  Object.assign($("#cut"), { disabled: !state || state.cut, value: "cut" });
  Object.assign($("#heal"), { disabled: !state?.cut, value: "heal" });
  for (const button of $("#demo").children) button.classList.toggle("next", button.id === next);
}
