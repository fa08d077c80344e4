// Element construction and number formats. String children become text nodes, so no data is ever parsed as markup.

export const getElement = (id) => document.getElementById(id);

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createHtml(tag, attributes = {}, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSvg(tag, attributes = {}, ...children) {
  return populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export const createEmptyNote = (text) => createHtml("p", { class: "empty" }, text);

export const createBadge = (tone, text) => createHtml("span", { class: `badge ${tone}` }, text);

/** Each column is `{title, className, render(row)}`. `getKey(row)` identifies a row for `patchChildren`. */
export function createTable(columns, rows, getKey) {
  const createRow = (tag, attributes, getContent) =>
    createHtml("tr", attributes, ...columns.map((column) => createHtml(tag, { class: column.className ?? "" }, getContent(column))));
  return createHtml(
    "table",
    {},
    createHtml("thead", {}, createRow("th", {}, (column) => column.title)),
    createHtml("tbody", {}, ...rows.map((row) => createRow("td", getKey ? { "data-key": getKey(row) } : {}, (column) => column.render(row)))),
  );
}

/** Like `replaceChildren`, but a node that has not changed stays, and with it the selection, focus and scroll position. */
export function patchChildren(parent, children) {
  const nodes = children.map((child) => (typeof child === "string" ? document.createTextNode(child) : child));
  const getKey = (node, index) => node.dataset?.key ?? `${index} ${node.nodeName}`;
  const existing = new Map([...parent.childNodes].map((node, index) => [getKey(node, index), node]));
  const patched = nodes.map((node, index) => patchNode(existing.get(getKey(node, index)), node));
  const kept = new Set(patched);
  for (const node of existing.values()) if (!kept.has(node)) node.remove();
  // Moving a node clears its selection, so the others are arranged around the selected one.
  const focused = document.activeElement;
  const selected = patched.findIndex((node) => node.contains(getSelection().anchorNode));
  for (let index = selected - 1; index >= 0; index--) {
    if (patched[index].nextSibling !== patched[index + 1]) patched[index + 1].before(patched[index]);
  }
  for (let index = selected + 1; index < patched.length; index++) {
    const expected = index ? patched[index - 1].nextSibling : parent.firstChild;
    if (expected !== patched[index]) parent.insertBefore(patched[index], expected);
  }
  if (focused !== document.activeElement && focused?.isConnected) focused.focus({ preventScroll: true });
}

function patchNode(existing, replacement) {
  if (!existing) return replacement;
  if (existing.isEqualNode(replacement)) return existing;
  if (existing.nodeType === Node.TEXT_NODE) return Object.assign(existing, { data: replacement.data });
  for (const name of existing.getAttributeNames()) if (!replacement.hasAttribute(name)) existing.removeAttribute(name);
  for (const { name, value } of replacement.attributes) {
    // The content security policy allows the style property, but not the attribute.
    if (name === "style") existing.style.cssText = value;
    else existing.setAttribute(name, value);
  }
  patchChildren(existing, [...replacement.childNodes]);
  return existing;
}

export function saveBlob(blob, fileName) {
  const url = URL.createObjectURL(blob);
  createHtml("a", { href: url, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(url), 60_000);
}

/** Each segment is `{tone, fraction}`. */
export function createMeter(segments) {
  const bars = segments.map(({ tone, fraction }) => {
    const bar = createHtml("i", { class: tone });
    bar.style.width = `${100 * fraction}%`;
    return bar;
  });
  return createHtml("div", { class: "meter" }, ...bars);
}

export const sumValues = (values) => values.reduce((total, value) => total + value, 0);

export const formatCount = (value) => Math.round(value).toLocaleString("en-US");

export const formatCompact = (value) => value.toLocaleString("en-US", { notation: "compact", maximumFractionDigits: 1 });

/** Rounds to the nearest value, except that 0% means none and 100% means all. */
export function formatPercent(fraction, digits = 1) {
  if (!Number.isFinite(fraction)) return "–";
  const stepCount = 10 ** (digits + 2);
  const steps = Math.round(fraction * stepCount);
  const formatSteps = (count) => `${(count / 10 ** digits).toFixed(digits)}%`;
  if (steps === 0 && fraction > 0) return `<${formatSteps(1)}`;
  return steps === stepCount && fraction < 1 ? `>${formatSteps(steps - 1)}` : formatSteps(steps);
}

export function formatDuration(seconds) {
  if (seconds < 60) return `${Math.max(0, seconds).toFixed(1)} s`;
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min`;
  return seconds < 86400 ? `${Math.floor(seconds / 3600)} h` : `${Math.floor(seconds / 86400)} d`;
}
