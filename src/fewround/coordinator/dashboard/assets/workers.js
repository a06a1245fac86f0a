// Every worker as a square in its zone, and a list of those that need attention.

import { getTone, isMatch, renderBadge, renderEntry, renderList, renderNote, renderSearch, renderSection } from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";

const PROBLEM_STATES = ["slow", "late", "missing", "rejected"];
const LISTED_COUNT = 12;
const SLOWEST_COUNT = 3;
const MAXIMUM_NAMED_COUNT = 24; // a larger cluster has squares without names

export function getWorkerState(worker) {
  if (worker.state !== "ready") return worker.state;
  return worker.is_slow ? "slow" : worker.is_draining ? "draining" : "ready";
}

function listWorkers(cluster) {
  const rejected = cluster.rejected_workers.map((worker) => ({ ...worker, state: "rejected" }));
  return [...cluster.workers, ...rejected];
}

export function listProblems(cluster) {
  const workers = listWorkers(cluster);
  return PROBLEM_STATES.flatMap((state) => workers.filter((worker) => getWorkerState(worker) === state));
}

export function listSlowestWorkers(workers) {
  const measured = workers.filter((worker) => worker.state === "ready" && worker.relative_speed < 1 && worker.relative_speed > 0);
  return measured.sort((first, second) => first.relative_speed - second.relative_speed).slice(0, SLOWEST_COUNT);
}

export function formatSpeed(worker) {
  return `${Math.round(100 * worker.relative_speed)}%`;
}

export function renderWorker(worker) {
  const state = getWorkerState(worker);
  const facts = [
    worker.zone,
    worker.is_draining && state !== "draining" && "draining",
    worker.state === "late" && worker.silent_seconds >= 1 && `silent for ${formatDuration(worker.silent_seconds)}`,
    worker.task_count && formatCount(worker.task_count, "task"),
    // The speed is a long-term average, which a sudden loss does not change.
    state === "ready" && worker.relative_speed && `speed ${formatSpeed(worker)}`,
    state === "rejected" && worker.address,
  ];
  const cause = worker.message && createElement("p", { class: "note line", title: worker.message }, worker.message);
  return renderEntry(renderBadge(state), worker.name || "(no name)", facts.filter(Boolean).join(" · "), cause);
}

export function renderWorkers(state) {
  const { cluster } = state.overview;
  const zones = [...Map.groupBy(cluster.workers, (worker) => worker.zone ?? "")].sort(([first], [second]) =>
    first.localeCompare(second, "en", { numeric: true }),
  );
  const hasNames = cluster.workers.length <= MAXIMUM_NAMED_COUNT;
  const renderZone = ([zone, workers]) => {
    const readyCount = workers.filter((worker) => worker.state === "ready").length;
    const counts = `${readyCount.toLocaleString("en")} of ${workers.length.toLocaleString("en")} ready`;
    const name = zone || (zones.length > 1 ? "Without a zone" : "All workers");
    return [
      createElement("h3", {}, name, createElement("small", { class: !readyCount && "failure" }, counts)),
      createElement("div", { class: hasNames ? "squares named" : "squares" }, workers.map((worker) => renderSquare(worker, hasNames))),
    ];
  };
  return renderSection(
    "workers",
    "Workers",
    renderSearch("worker", "Worker or zone", state),
    createElement("div", {}, zones.map(renderZone)),
    renderSelection(cluster, state.inputs.worker),
  );
}

function renderSquare(worker, hasName) {
  const state = getWorkerState(worker);
  const attributes = { class: `${getTone(state)} ${state}`, title: `${worker.name}: ${state}`, "data-worker": worker.name };
  return createElement("span", attributes, hasName && worker.name);
}

function renderSelection(cluster, search) {
  const problems = listProblems(cluster);
  if (search.trim()) {
    const workers = [...new Set([...problems, ...cluster.workers])];
    const matches = workers.filter((worker) => isMatch(worker.name ?? "", search) || isMatch(worker.zone ?? "", search));
    return matches.length ? renderList(matches, LISTED_COUNT, renderWorker) : renderNote("No worker matches.");
  }
  const draining = cluster.workers.filter((worker) => getWorkerState(worker) === "draining");
  return renderList([...new Set([...problems, ...draining, ...listSlowestWorkers(cluster.workers)])], LISTED_COUNT, renderWorker);
}
