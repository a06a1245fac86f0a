// A table for each dataset, with a row for each model and a column for each night.

import { formatLink, getTone, isMatch, renderBadge, renderLink, renderNote, renderSearch, renderSection } from "./components.js";
import { createElement } from "./dom.js";

// In the order of the rows. The symbols make the table legible without colours.
const SYMBOLS = new Map([["failed", "×"], ["refused", "×"], ["held", "!"], ["running", "…"], ["not run", ""], ["published", "✓"]]);
const LEGEND = [["published", "published"], ["accepted", "accepted after a hold"], ["held", "held"], ["refused", "refused or failed"], ["running", "running"]];

export function getLatestState(model) {
  return model.results[0]?.status ?? "not run";
}

/** Return the models that need attention first. */
export function sortModels(models) {
  const order = [...SYMBOLS.keys()];
  return models.toSorted((first, second) => order.indexOf(getLatestState(first)) - order.indexOf(getLatestState(second)));
}

/** Return `{ dataset, nights, model }`, or undefined if no model has `name`. */
export function findModel(state, name) {
  const entries = state.nights.flatMap(({ dataset, nights, models }) => models.map((model) => ({ dataset, nights, model })));
  return entries.find((entry) => entry.model.name === name);
}

export function describeStatus(result) {
  if (result.is_accepted) return result.accepted_by ? `published, accepted by ${result.accepted_by}` : "published, accepted";
  return result.status;
}

export function renderNights(state) {
  if (!state.nights.length) {
    const hint = ["Register a model with ", createElement("code", {}, "fewround model create"), "."];
    return renderSection("nights", "Nights", null, renderNote(state.overview.cluster.is_store_confirmed ? hint : "Not known yet."));
  }
  const tables = state.nights.map((entry) => renderTable(entry, state.inputs.model)).filter(Boolean);
  const legend = LEGEND.map(([status, text]) => createElement("span", {}, renderSymbol("span", status, {}), text));
  return renderSection(
    "nights",
    "Nights",
    renderSearch("model", "Find a model", state),
    createElement("p", { class: "legend" }, legend),
    tables.length ? tables : renderNote("No model matches."),
  );
}

function renderSymbol(tag, status, attributes) {
  const [tone, symbol] = status === "accepted" ? ["success accepted", "✓"] : [getTone(status), SYMBOLS.get(status)];
  return createElement(tag, { class: `symbol ${tone}`, ...attributes }, symbol);
}

function renderTable({ dataset, nights, models }, search) {
  const matches = sortModels(models.filter((model) => isMatch(model.name, search)));
  if (!matches.length) return null;
  const renderHeading = (night, index) => {
    const title = night.is_reverted ? `${night.delivery} (reverted)` : night.delivery;
    const label = createElement(night.is_reverted ? "s" : "span", {}, night.delivery);
    return createElement("th", { scope: "col", class: index ? "earlier" : "latest", title }, label);
  };
  const header = createElement("tr", {}, createElement("th", { scope: "col", class: "dataset" }, dataset), nights.map(renderHeading));
  const rows = matches.map((model) =>
    createElement(
      "tr",
      {},
      createElement("th", { scope: "row", title: model.name }, renderLink({ model: model.name }, model.name)),
      nights.map((night, index) => createElement("td", {}, renderCell(model, night, index))),
    ),
  );
  const table = createElement("table", { class: "matrix" }, createElement("thead", {}, header), createElement("tbody", {}, rows));
  return createElement("div", { class: "scroll" }, table);
}

/** Only the latest night takes the keyboard's focus. The model's page has a link for each of the others. */
function renderCell(model, night, index) {
  const result = model.results[index];
  if (!result) return index ? createElement("span", { class: "symbol none", title: "not run" }) : renderBadge("not run");
  const parameters = { model: model.name, delivery: night.delivery };
  if (!index) return renderLink(parameters, renderBadge(result.status));
  const title = `${model.name}, ${night.delivery}: ${describeStatus(result)}`;
  const attributes = { href: formatLink(parameters), title, "aria-label": title, tabindex: -1 };
  return renderSymbol("a", result.is_accepted ? "accepted" : result.status, attributes);
}
