// Builds the page's elements. Names reach the page only as text nodes and attribute values.

const MAX_ROW_COUNT = 10;
const SVG_TAGS = new Set(["svg", "g", "path", "circle", "rect", "text", "title", "polyline"]);

export const findElement = (id) => document.getElementById(id);
export const formatCount = (count) => count?.toLocaleString("en", {maximumFractionDigits: 0}) ?? "–";
export const formatPercent = (percent, digits = 1) => typeof percent === "number" ? `${percent.toFixed(digits)}%` : "–";
export const formatRate = (kbit) => kbit >= 1e6 ? `${(kbit / 1e6).toFixed(1)} Gbit/s` : `${(kbit / 1e3).toFixed(1)} Mbit/s`;
export const formatMilliseconds = (milliseconds) => typeof milliseconds === "number" ? `${formatCount(milliseconds)} ms` : "–";
export const formatPath = (names) => names.join(" → ") || "–";

export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

const describeHiddenRows = (items, maxRowCount) => items.length > maxRowCount ? `and ${formatCount(items.length - maxRowCount)} more` : "";

// describeItem returns a row's state, then its cells. On a narrow screen, each cell shows its data-label.
export function fillTable(table, headings, items, describeItem, maxRowCount = MAX_ROW_COUNT) {
  const rows = items.slice(0, maxRowCount).map(describeItem).map(([state, ...cells]) =>
    createElement("tr", {class: state}, ...cells.map((cell, index) => createElement("td", {"data-label": headings[index]}, cell))));
  table.replaceChildren(createElement("caption", {}, items.length === 0 ? "None." : describeHiddenRows(items, maxRowCount)),
      createElement("thead", {}, createElement("tr", {}, ...headings.map((heading) => createElement("th", {}, heading)))),
      createElement("tbody", {}, ...rows));
  return table;
}

export function fillList(list, sentences) {
  list.replaceChildren(...sentences.map((sentence) => createElement("li", {}, sentence)));
  return list;
}
