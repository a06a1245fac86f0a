// One model: its coefficients over time, and its result for each night.

import { renderChart } from "./chart.js";
import { renderBadge, renderEntry, renderLink, renderList, renderNote, renderSearch, renderSection } from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { describeStatus, findModel } from "./nights.js";

const ORDERS = [["change", "Largest change first"], ["model", "In the model's order"]];

export function renderModel(state, name) {
  const { dataset, nights, model } = findModel(state, name) ?? {};
  document.title = `${name} · fewround`;
  const title = createElement("h1", {}, createElement("a", { href: "#" }, "Overview"), " / ", name);
  if (!model) return createElement("div", { id: "model" }, title, renderNote("There is no such model."));
  const published = model.published_delivery === null ? "never published" : `published for ${model.published_delivery}`;
  return createElement(
    "div",
    { id: "model" },
    title,
    renderNote(`Dataset ${dataset}, version ${model.version}, ${published}`),
    createElement("p", { class: "card formula" }, createElement("code", {}, model.formula)),
    createElement("div", { class: "columns" }, renderCoefficients(state, model), renderHistory(model, nights)),
  );
}

function renderCoefficients(state, model) {
  const { coefficient, order } = state.inputs;
  const query = new URLSearchParams({ match: coefficient.trim(), order });
  const version = model.results.map((result) => (result?.status === "running" ? "" : result?.recorded_at)).join();
  const path = `/v1/models/${encodeURIComponent(model.name)}/coefficients`;
  const { text, error } = state.loadResource(path, `${path}?${query}`, version);
  const options = ORDERS.map(([value, label]) => createElement("option", { value, selected: value === order }, label));
  const controls = [createElement("select", { name: "order", "aria-label": "Order" }, options), renderSearch("coefficient", "Find a coefficient", state)];
  const content = error ? renderNote(error.message) : text ? renderCharts(JSON.parse(text)) : renderNote("Loading…");
  return renderSection("coefficients", "Coefficients over time", controls, content);
}

function renderCharts({ nights, series, match_count }) {
  if (!nights.length) return renderNote("The model has no published or held result yet.");
  if (!series.length) return renderNote("No coefficient matches.");
  return [
    renderNote(
      `${series.length} of ${formatCount(match_count, "coefficient")}, over ${formatCount(nights.length, "night")}. `,
      "The band spans two standard errors (SE) on each side. A ring is a held night, and a dashed line precedes a new fit.",
    ),
    createElement("div", { class: "charts" }, series.map((entry) => renderChart(entry, nights))),
  ];
}

function renderHistory(model, nights) {
  const entries = nights.map((night, index) => [night, model.results[index]]).filter(([, result]) => result);
  const renderNight = ([night, result]) =>
    renderEntry(
      renderBadge(result.status),
      [renderLink({ model: model.name, delivery: night.delivery }, night.delivery), night.is_reverted && " (reverted)"],
      result.status !== "running" && formatTime(result.recorded_at),
      result.is_accepted && renderNote(describeStatus(result)),
      result.message && createElement("p", { class: "cause" }, result.message),
    );
  return renderSection("history", "Nights and reports", null, entries.length ? renderList(entries, entries.length, renderNight) : renderNote("No run yet."));
}
