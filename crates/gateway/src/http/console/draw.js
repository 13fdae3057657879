// Elements, and numbers for people. Text from the cluster only ever becomes a text node, so it can't become markup.

export const $ = (id) => document.getElementById(id);

function make(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element[name] = value;
    else element.setAttribute(name, value);
  }
  element.append(...children.flat().filter((child) => child !== null));
  return element;
}

export const html = (tag, attributes, ...children) => make(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  make(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const table = (head, rows) =>
  html("table", {}, html("thead", {}, html("tr", {}, head)), html("tbody", {}, rows));

/** Replaces an element's children, unless that changes nothing: what is focused or selected then stays so. */
export function show(element, ...children) {
  const fresh = element.cloneNode();
  fresh.append(...children.flat());
  if (!fresh.isEqualNode(element)) element.replaceChildren(...fresh.childNodes);
}

export function bar(fraction, tone) {
  const filled = html("i", {});
  filled.style.width = `${(100 * fraction).toFixed(1)}%`;
  return html("span", { class: `bar ${tone}` }, filled);
}

/** The class that colours a view in each state. */
export const TONES = {
  ready: "good", backfilling: "busy", queued: "warn", failed: "bad", unreadable: "bad",
  running: "good", copying: "busy", down: "warn", rejecting: "warn", stopped: "bad",
};

export const count = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;

export const several = (number, noun) => `${number.toLocaleString("en")} ${noun}${number === 1 ? "" : "s"}`;

export function bytes(size) {
  const power = Math.max(0, Math.min(4, Math.floor(Math.log2(size) / 10)));
  return `${(size / 1024 ** power).toFixed(power && 1)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

export function duration(seconds) {
  if (seconds < 100) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  return seconds < 6000 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}
