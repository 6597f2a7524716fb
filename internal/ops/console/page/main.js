import { showDemo } from "./demo.js";
import { $ } from "./dom.js";
import { showFleet } from "./fleet.js";
import { showHosts } from "./hosts.js";
import { fetched, showMail, showNoMail, showVerdict } from "./mail.js";
import { showPair, showUnknown } from "./pair.js";

const every = 1000, patience = 15_000;
// A server gives its peer 2 s. After a second more, what the page shows is no longer taken for true.
const overdue = 3000;

let fleet = {};
let selected = ""; // a pair of the fleet; empty for this server's own
let shownName = null; // that pair's name, once it is known
let hostControls; // the state of the demo's, if it has hosts and the page has the token
let chosen = null; // the account and folder to show

function setToken(token) {
  if (/[^ -~]/.test(token ?? "")) return rejectToken(); // no request could be sent with it
  if (token) sessionStorage.token = token; else sessionStorage.removeItem("token");
  $("#unlock").hidden = Boolean(token);
  $("#lock").hidden = !token;
}

function rejectToken() {
  setToken("");
  $("#token").placeholder = "Wrong token; try again";
}

async function ask(path, query = {}, method = "GET") {
  const { token } = sessionStorage;
  const response = await fetch(`${path}?${new URLSearchParams(query)}`,
    { method, headers: token ? { Authorization: `Bearer ${token}` } : {}, signal: AbortSignal.timeout(patience) });
  if (response.status === 401 && token) rejectToken();
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

const api = (name) => `${selected && `pairs/${encodeURIComponent(selected)}/`}api/${name}`;

// poll keeps one part of the page fresh, and returns a function that refreshes it at once.
// An answer that a later question has overtaken is dropped.
function poll(question, onAnswer, onError, onOverdue) {
  let timer, latest = 0;
  async function refresh() {
    clearTimeout(timer);
    const mine = ++latest;
    const late = setTimeout(() => mine === latest && onOverdue?.(), overdue);
    const render = await question().then((answer) => () => onAnswer(answer), (error) => () => onError(error.message));
    clearTimeout(late);
    if (mine !== latest) return;
    timer = setTimeout(() => requestAnimationFrame(refresh), every); // which waits while the page is hidden
    render();
  }
  return refresh;
}

const showOffline = (textContent) => Object.assign($("#offline"), { hidden: false, textContent });

const refreshFleet = poll(() => ask("api/fleet"), (answer) => {
  fleet = answer;
  $("#offline").hidden = true;
  showFleet(fleet, shownName);
  if (!fleet.hosts) return;
  showHosts(fleet.hosts, hostControls);
  if (!selected && fleet.pairs?.length) location.hash = new URLSearchParams({ pair: fleet.pairs[0].name }); // this console has no pair of its own
}, () => showOffline("This server doesn't answer. Try its peer's admin port."), () => showOffline("Waiting for this server."));

const refreshPair = poll(() => ask(api("status"), { history: 1 }), (pair) => {
  shownName = pair.name ?? "";
  showPair(pair);
}, (why) => showUnknown(shownName = selected, why), () => showUnknown(shownName ?? selected, "The server has yet to answer, so how this pair stands is unknown."));

// follow shows the pair that has an account, if that is another than the one shown.
async function follow(asked) {
  const pair = fleet.pairs?.length && await ask("api/where", { account: asked.account }).catch(() => "");
  if (!pair || pair === shownName || asked !== chosen) return false;
  selected = pair;
  showUnknown(selected);
  history.replaceState(null, "", `#${new URLSearchParams({ pair })}`);
  await refreshPair();
  showFleet(fleet, shownName);
  return true;
}

const refreshMail = poll(async () => {
  if (!sessionStorage.token) throw new Error("Showing mail needs the admin token. “twinbox console” prints a link that has it.");
  if (!chosen) throw new Error("Name an account of this pair. Looking changes nothing.");
  const asked = chosen, inspect = () => ask(api("inspect"), { ...asked, limit: fetched });
  const answer = await inspect().catch(async (error) => {
    if (!(await follow(asked))) throw error;
    return inspect();
  });
  return [answer, asked.folder];
}, (answer) => showMail(...answer), showNoMail, () => showVerdict("unknown"));

const control = (action) => ask(api("demo"), { action }, action ? "POST" : "GET");

const refreshDemo = poll(async () => fleet.demo && shownName !== null && control(""), (state) => {
  if (!state) return;
  showDemo(state);
  suggest(state.account);
}, () => showDemo());

function suggest(account) {
  if (chosen) return;
  $("#account").value = account;
  $("#choose").requestSubmit();
}

const refreshHostControls = poll(async () => fleet.hosts && sessionStorage.token && ask("api/host-controls"), (state) => {
  hostControls = state;
  if (fleet.hosts) showHosts(fleet.hosts, hostControls);
  if (state && selected && selected === fleet.pairs?.[0]?.name) suggest(state.account);
}, () => { hostControls = undefined; });

async function pressForHosts({ target }) {
  if (target.tagName !== "BUTTON") return;
  const pressed = ask("api/host-controls", { action: target.value, name: target.name }, "POST");
  $("#host-refusal").textContent = await pressed.then(() => "", (error) => error.message);
  refreshHostControls();
}

// The token comes in the fragment, which a browser sends to nobody, and is taken out of the history.
async function navigate() {
  const fragment = new URLSearchParams(location.hash.slice(1));
  setToken(fragment.get("token") ?? sessionStorage.token);
  if (fragment.has("token")) history.replaceState(null, "", location.pathname);
  selected = fragment.get("pair") ?? "";
  chosen = shownName = null;
  showUnknown(selected);
  // Each refresh also drops any answer about the last pair that is still on its way.
  await Promise.all([refreshFleet(), refreshPair(), refreshMail(), refreshDemo()]);
  showFleet(fleet, shownName);
  refreshDemo();
  refreshHostControls();
}

function onSubmit(form, action) {
  $(form).addEventListener("submit", (event) => {
    event.preventDefault();
    action();
    refreshMail();
  });
}

onSubmit("#choose", () => { chosen = { account: $("#account").value.trim(), folder: $("#folder").value }; });
onSubmit("#unlock", () => {
  setToken($("#token").value.trim());
  $("#token").value = "";
});
$("#lock").addEventListener("click", () => {
  setToken("");
  refreshMail();
});
$("#find").addEventListener("input", () => showFleet(fleet, shownName));
for (const button of $("#demo").children) button.addEventListener("click", () => control(button.value).finally(refreshDemo));
$("#hosts").addEventListener("click", pressForHosts);
addEventListener("hashchange", navigate);
navigate();
