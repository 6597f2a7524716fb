// Everything reaches the document through these, and so only ever as text.

export const $ = (selector) => document.querySelector(selector);

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children.filter(Boolean));
  return node;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// show replaces a node's children if they differ, so that a selection or a click survives a refresh.
export function show(node, ...children) {
  const wanted = children.filter(Boolean);
  if (wanted.length !== node.childNodes.length || wanted.some((child, i) => !child.isEqualNode(node.childNodes[i]))) {
    node.replaceChildren(...wanted);
  }
}

export const number = (n) => n.toLocaleString("en", { maximumFractionDigits: n < 10 ? 1 : 0 });

export const plural = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;

// atLeast shows a count that may be too low.
export const atLeast = (n) => (n ? `≥ ${number(n)}` : "unknown");

export function duration(seconds) {
  if (seconds === 0) return "0";
  if (seconds < 1) return `${number(seconds * 1000)} ms`;
  if (seconds < 120) return `${number(seconds)} s`;
  return seconds < 7200 ? `${number(seconds / 60)} min` : `${number(seconds / 3600)} h`;
}

export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${number(bytes / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

export const severities = ["ok", "warning", "critical"];

// toneOf returns the class that colours a pair.
export function toneOf({ health, state }) {
  if (state === "down") return "down";
  return health === 1 && (state === "catching up" || state === "rebuilding") ? "busy" : severities[health];
}
