// The chart of one coefficient over a model's nights.

import { createElement, createSvgElement } from "./dom.js";
import { formatNumber } from "./format.js";

const WIDTH = 260;
const HEIGHT = 96;
const LEFT_MARGIN = 52;
const MARGIN = 7;
const BAND_ERROR_COUNT = 2;

export function renderChart(series, nights) {
  const [estimate, error, relativity] = [series.estimates, series.standard_errors, series.relativities].map((values) => values.at(-1));
  const change = series.change !== null && (error ? `${Math.abs(series.change / error).toFixed(1)} SE` : formatNumber(Math.abs(series.change), 2));
  const facts = [relativity !== null && `relativity ${formatNumber(relativity, 4)}`, change && `${series.change < 0 ? "▼" : "▲"} ${change}`];
  const ends = [...new Set([nights[0], nights.at(-1)])].map((night) => createElement("span", {}, night.delivery));
  return createElement(
    "figure",
    {},
    createElement("figcaption", { title: series.name }, series.name),
    createElement("p", { class: "note" }, createElement("b", {}, formatNumber(estimate, 4)), facts.filter(Boolean).map((fact) => ` · ${fact}`)),
    renderPlot(series, nights),
    createElement("p", { class: "ends" }, ends),
  );
}

function renderPlot(series, nights) {
  const points = nights
    .map((night, index) => ({ ...night, index, estimate: series.estimates[index], error: series.standard_errors[index] }))
    .filter((point) => point.estimate !== null);
  const getBound = (point, sign) => point.estimate + sign * BAND_ERROR_COUNT * (point.error ?? 0);
  const low = Math.min(...points.map((point) => getBound(point, -1)));
  const high = Math.max(...points.map((point) => getBound(point, 1)));
  const step = (WIDTH - LEFT_MARGIN - MARGIN) / nights.length;
  const getX = (index) => (LEFT_MARGIN + step * (index + 0.5)).toFixed(1);
  const getY = (value) => (MARGIN + (HEIGHT - 2 * MARGIN) * (high > low ? (high - value) / (high - low) : 0.5)).toFixed(1);
  const formatPoints = (run, sign) => run.map((point) => `${getX(point.index)},${getY(getBound(point, sign))}`).join(" ");
  // Enough digits that the two ends of the axis differ.
  const digitCount = Math.min(Math.max(Math.ceil(Math.log10(Math.max(-low, high) / (high - low))) + 1, 2), 5) || 3;
  const renderPoint = (point) => {
    const title = `${point.delivery} (${point.status}): ${formatNumber(point.estimate, 5)}${point.error ? `, SE ${formatNumber(point.error, 2)}` : ""}`;
    const attributes = { cx: getX(point.index), cy: getY(point.estimate), r: point.status === "held" ? 3.5 : 2, class: point.status };
    return createSvgElement("circle", attributes, createSvgElement("title", {}, title));
  };
  return createSvgElement(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": `${series.name} over ${nights.length} nights` },
    [...new Set([low, high])].map((value) => [
      createSvgElement("line", { class: "grid", x1: LEFT_MARGIN, x2: WIDTH, y1: getY(value), y2: getY(value) }),
      createSvgElement("text", { x: LEFT_MARGIN - 5, y: getY(value) }, formatNumber(value, digitCount)),
    ]),
    nights.map((night, index) => index > 0 && night.is_new_fit && createSvgElement("line", { class: "new-fit", x1: getX(index - 0.5), x2: getX(index - 0.5), y1: 0, y2: HEIGHT })),
    splitRuns(points.filter((point) => point.status === "published"), nights).map((run) => [
      createSvgElement("polygon", { points: `${formatPoints(run, 1)} ${formatPoints(run.toReversed(), -1)}` }),
      createSvgElement("polyline", { points: formatPoints(run, 0) }),
    ]),
    points.map(renderPoint),
  );
}

/** A new fit begins another line, since its coefficient of the same name may have another reference. */
function splitRuns(points, nights) {
  const countNewFits = (point) => nights.slice(0, point.index + 1).filter((night) => night.is_new_fit).length;
  return [...Map.groupBy(points, countNewFits).values()];
}
