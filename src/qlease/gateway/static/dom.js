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

/** Each column is `{title, className, render(row)}`. */
export function createTable(columns, rows) {
  const createRow = (tag, getContent) =>
    createHtml("tr", {}, ...columns.map((column) => createHtml(tag, { class: column.className ?? "" }, getContent(column))));
  return createHtml(
    "table",
    {},
    createHtml("thead", {}, createRow("th", (column) => column.title)),
    createHtml("tbody", {}, ...rows.map((row) => createRow("td", (column) => column.render(row)))),
  );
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

/** Rounds down, so that 100% means all. */
export function formatPercent(fraction, digits = 1) {
  if (!Number.isFinite(fraction)) return "–";
  return `${(Math.floor(fraction * 10 ** (digits + 2) + 1e-9) / 10 ** digits).toFixed(digits)}%`;
}

export function formatDuration(seconds) {
  if (seconds < 60) return `${Math.max(0, seconds).toFixed(1)} s`;
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min`;
  return seconds < 86400 ? `${Math.floor(seconds / 3600)} h` : `${Math.floor(seconds / 86400)} d`;
}
