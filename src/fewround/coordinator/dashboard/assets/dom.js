// Elements are built from nodes and never from markup, so a user's text stays text.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== false && value != null) element.setAttribute(name, value === true ? "" : value);
  }
  element.append(...listNodes(children));
  return element;
}

function listNodes(children) {
  return [children].flat(Infinity).filter((child) => child !== false && child != null && child !== "");
}

/** A child is a node, a text, a list of children, or false or null for none. */
export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** Change only what differs, so that a refresh keeps the focus, the selection and scroll positions. */
export function updateChildren(parent, children) {
  const template = document.createDocumentFragment();
  template.append(...listNodes(children));
  patchChildren(parent, template);
}

function patchChildren(parent, template) {
  const nodes = [...parent.childNodes];
  const expectedNodes = [...template.childNodes];
  expectedNodes.forEach((expected, index) => {
    const node = nodes[index];
    if (!node) {
      parent.append(expected);
    } else if (node.nodeName !== expected.nodeName || node.id !== expected.id) {
      node.replaceWith(expected);
    } else if (node.nodeType === Node.TEXT_NODE) {
      if (node.data !== expected.data) node.data = expected.data;
    } else if (!node.isEqualNode(expected)) {
      patchAttributes(node, expected);
      patchChildren(node, expected);
    }
  });
  for (const node of nodes.slice(expectedNodes.length)) node.remove();
}

function patchAttributes(element, expected) {
  for (const name of element.getAttributeNames()) {
    if (!expected.hasAttribute(name)) element.removeAttribute(name);
  }
  for (const { name, value } of expected.attributes) {
    if (element.getAttribute(name) !== value) element.setAttribute(name, value);
  }
}
