// Builds elements. Strings always become text nodes, never markup.

export const getElement = (id) => document.getElementById(id);

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const createElement = (tag, attributes, ...children) => fillElement(document.createElement(tag), attributes, children);

export const createSvgElement = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const createBadge = (severity, text) => createElement("span", { class: `badge ${severity}` }, text);

// A cell is a string, an element or an array of them.
export function fillTable(table, headings, rows, emptyText) {
  const createRow = (tag, cells) => createElement("tr", {},
    ...cells.map((cell, index) => createElement(tag, { "data-heading": headings[index] }, ...[cell].flat())));
  const emptyRow = createElement("tr", {}, createElement("td", { class: "muted", colspan: headings.length }, emptyText));
  table.replaceChildren(createRow("th", headings), ...(rows.length > 0 ? rows.map((row) => createRow("td", row)) : [emptyRow]));
}
