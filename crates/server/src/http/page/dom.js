// DOM construction. Strings become text nodes or attribute values, never markup.

const SVG_TAGS = new Set(["svg", "path", "line"]);

/** `attributes` is an object, or a string of class names. */
export function createElement(tag, attributes = {}, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(typeof attributes === "string" ? { class: attributes } : attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children.flat());
  return element;
}

export function getElement(id) {
  return document.getElementById(id);
}

/** Replaces only the nodes that differ, so that selections, tooltips and scroll positions survive a refresh. */
export function setContent(id, ...children) {
  patchChildren(getElement(id), createElement("div", {}, ...children));
}

function patchChildren(current, next) {
  const nextNodes = [...next.childNodes];
  nextNodes.forEach((nextNode, index) => {
    const node = current.childNodes[index];
    if (!node) current.append(nextNode);
    else if (node.cloneNode().isEqualNode(nextNode.cloneNode())) patchChildren(node, nextNode);
    else node.replaceWith(nextNode);
  });
  while (current.childNodes.length > nextNodes.length) current.lastChild.remove();
}

export function createLegendEntry(className, label, value) {
  return createElement("span", {}, createElement("i", `swatch ${className}`), label, createElement("b", {}, value));
}

export function createPlaceholder(text) {
  return createElement("p", "placeholder", text);
}

/** A long table scrolls, also by keyboard. */
export function createTable(headings, rows) {
  const createRow = (tag, cells) =>
    createElement(
      "tr",
      {},
      cells.map((cell) => createElement(tag, {}, cell)),
    );
  const body = rows.map((cells) => createRow("td", cells));
  const table = createElement("table", {}, createRow("th", headings), body);
  return createElement("div", { class: "scroll", tabindex: 0 }, table);
}
