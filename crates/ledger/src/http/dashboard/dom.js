// Builds and updates elements. Text from the ledger enters the page only as text nodes, never as markup.

export const findElement = (id) => document.getElementById(id);

/** A child is a string, a node, an array of children, or null or false for nothing. */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(Infinity).filter((child) => child !== null && child !== false));
  return element;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(shape, attributes, children);
}

export const createNote = (...children) => createElement("p", { class: "note" }, children);

/** `level` is `good`, `warning` or `critical`. */
export const createBadge = (level, text) =>
  createElement("span", { class: `badge ${level}` }, text);

/** Links to a look-up. `parameters` has its kind first. */
export function createLink(parameters, ...children) {
  return createElement("a", { href: `#${new URLSearchParams(parameters)}` }, children);
}

/** Each row is its identity, which keeps its elements across updates, and then its cells. */
export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createNote(emptyText);
  const createCell = (cell, index) =>
    createElement("td", { "data-label": headings[index] }, createElement("div", {}, cell));
  return createElement(
    "table",
    {},
    createElement(
      "tr",
      { class: "headings" },
      headings.map((heading) => createElement("th", {}, heading)),
    ),
    rows.map(([key, ...cells]) => createElement("tr", { "data-key": key }, cells.map(createCell))),
  );
}

/** Each row is a label and its content, or false for none. */
export function createProperties(rows) {
  const createRow = ([label, content]) =>
    createElement(
      "div",
      { "data-key": label },
      createElement("dt", {}, label),
      createElement("dd", {}, content),
    );
  return createElement("dl", { class: "properties" }, rows.filter(Boolean).map(createRow));
}

/** Changes only what differs, so that the focus, the selection and open details stay. */
export function updateElement(id, ...children) {
  patchChildren(findElement(id), createElement("div", {}, children));
}

const getIdentity = (node) => `${node.nodeName} ${node.dataset?.key ?? ""}`;

function patchChildren(target, source) {
  const candidates = Map.groupBy(target.childNodes, getIdentity);
  const children = [...source.childNodes].map((expected) => {
    const existing = candidates.get(getIdentity(expected))?.shift();
    return existing ? patchNode(existing, expected) : expected;
  });
  for (const unused of candidates.values()) for (const node of unused) node.remove();
  // Moving a node resets its focus and selection, so the others move around such a node.
  let next = target.firstChild;
  for (const child of children) {
    if (child === next || (child.parentNode === target && isInUse(child))) next = child.nextSibling;
    else target.insertBefore(child, next);
  }
}

function isInUse(node) {
  return node.contains(document.activeElement) || node.contains(getSelection().anchorNode);
}

/** Keeps the selection, whose ends in `node` the browser would move to its start. */
function replaceText(node, text) {
  const selection = getSelection();
  const ends = [
    [selection.anchorNode, selection.anchorOffset],
    [selection.focusNode, selection.focusOffset],
  ];
  const moveEnd = ([container, offset]) => {
    if (container !== node) return [container, offset];
    return [node, offset === node.length ? text.length : Math.min(offset, text.length)];
  };
  const movedEnds = ends.flatMap(moveEnd);
  node.data = text;
  if (movedEnds.includes(node)) selection.setBaseAndExtent(...movedEnds);
}

function patchNode(target, source) {
  if (target.nodeType === Node.TEXT_NODE) {
    if (target.data !== source.data) replaceText(target, source.data);
    return target;
  }
  for (const name of target.getAttributeNames())
    if (name !== "open" && !source.hasAttribute(name)) target.removeAttribute(name);
  for (const { name, value } of source.attributes)
    if (target.getAttribute(name) !== value) target.setAttribute(name, value);
  patchChildren(target, source);
  return target;
}
