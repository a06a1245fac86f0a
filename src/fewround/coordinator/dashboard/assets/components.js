// The elements that several views share.

import { createElement } from "./dom.js";

const TONES = new Map(
  Object.entries({
    success: ["published", "complete", "ready"],
    warning: ["held", "delayed", "slow", "late", "not run"],
    failure: ["refused", "failed", "missing", "rejected"],
    active: ["running", "draining"],
  }).flatMap(([tone, states]) => states.map((state) => [state, tone])),
);

export function getTone(state) {
  return TONES.get(state) ?? "neutral";
}

/** Return the most severe of `tones`. */
export function selectTone(tones) {
  return ["failure", "warning", "active", "success"].find((tone) => tones.includes(tone)) ?? "neutral";
}

export function renderBadge(state, text = state) {
  return createElement("span", { class: `badge ${getTone(state)}` }, text);
}

export function renderNote(...children) {
  return createElement("p", { class: "note" }, children);
}

export function renderSection(id, title, control, ...children) {
  const heading = createElement("div", { class: "heading" }, createElement("h2", {}, title), control);
  return createElement("section", { id, class: "card" }, heading, children);
}

/** main.js keeps the input's text in `state.inputs[name]`. */
export function renderSearch(name, label, state) {
  const value = state.inputs[name];
  return createElement("input", { type: "search", name, value, placeholder: label, "aria-label": label });
}

export function isMatch(text, search) {
  return text.toLowerCase().includes(search.trim().toLowerCase());
}

/** A row of a list: a badge, a name, and details below them. */
export function renderEntry(badge, name, aside, ...details) {
  return createElement(
    "li",
    {},
    createElement(
      "div",
      { class: "entry" },
      badge,
      createElement("span", { class: "name" }, name),
      createElement("span", { class: "aside" }, aside),
    ),
    details,
  );
}

/** Render the first `limit` of `items`, and count the others. */
export function renderList(items, limit, renderItem) {
  const omittedCount = items.length - limit;
  return createElement(
    "ul",
    { class: "entries" },
    items.slice(0, limit).map(renderItem),
    omittedCount > 0 && createElement("li", { class: "note" }, `and ${omittedCount.toLocaleString("en")} more`),
  );
}

/** `parameters` select a view: see `renderView` in main.js. */
export function formatLink(parameters) {
  return `#${new URLSearchParams(parameters)}`;
}

export function renderLink(parameters, ...children) {
  return createElement("a", { href: formatLink(parameters) }, children);
}
