// The first screen: whether last night's models are published, and which workers need attention.

import { getTone, renderBadge, renderEntry, renderLink, renderList, renderNote, selectTone } from "./components.js";
import { listRisks } from "./datasets.js";
import { createElement } from "./dom.js";
import { formatAge, formatCount } from "./format.js";
import { renderSlowestWorkers } from "./jobs.js";
import { getLatestState, sortModels } from "./nights.js";
import { formatSpeed, getWorkerState, listProblems, listSlowestWorkers, renderWorker } from "./workers.js";

const LISTED_COUNT = 3;

export function renderSummary(state) {
  const cards = [summarizeNights(state), summarizeWorkers(state), summarizeJobs(state), summarizeDatasets(state)];
  document.title = `${cards[0].verdict} · fewround`;
  return createElement(
    "div",
    { class: "summary" },
    cards.map(({ id, title, tone, verdict, details }) =>
      createElement(
        "section",
        { id: `${id}-summary`, class: `card verdict ${tone}` },
        createElement("h2", {}, createElement("a", { href: `#${id}` }, title)),
        createElement("strong", {}, verdict),
        details,
      ),
    ),
  );
}

function formatStates(states, order) {
  const counts = order.map((name) => [states.filter((other) => other === name).length, name]);
  return counts.filter(([count]) => count).map(([count, name]) => `${count.toLocaleString("en")} ${name}`).join(", ");
}

function summarizeNights({ nights, overview }) {
  const card = { id: "nights", title: "Last night" };
  const delivered = nights.filter((entry) => entry.nights.length);
  const models = sortModels(nights.flatMap((entry) => entry.models.map((model) => ({ ...model, night: entry.nights[0] }))));
  if (!delivered.length) {
    const verdict = !overview.cluster.is_store_confirmed ? "Not known yet" : nights.length ? "No delivery yet" : "No models yet";
    return { ...card, tone: "neutral", verdict };
  }
  const states = models.map(getLatestState);
  const unpublished = models.filter((model) => getLatestState(model) !== "published");
  // The latest delivery is not last night's if a later one was refused or is overdue.
  const risks = overview.datasets.flatMap((dataset) =>
    listRisks(dataset, nights, overview.generated_at)
      .filter((risk) => risk.verdict && nights.some((entry) => entry.dataset === dataset.name))
      .map((risk) => ({ ...risk, dataset: dataset.name })),
  );
  const publishedCount = models.length - unpublished.length;
  const counts = unpublished.length
    ? `${publishedCount} of ${models.length} published, ${formatStates(states, ["failed", "refused", "held", "running", "not run"])}`
    : models.length === 1 ? `${models[0].name} is published` : `All ${models.length} models are published`;
  const describeDelivery = ({ dataset, nights: [night] }) => {
    const age = night.committed_at === null ? "" : `, committed ${formatAge(night.committed_at, overview.generated_at)}`;
    return `${dataset}: delivery ${night.delivery}${age}${night.is_reverted ? ", since reverted" : ""}`;
  };
  return {
    ...card,
    tone: selectTone([...states.map(getTone), ...risks.map((risk) => risk.tone)]),
    verdict: risks[0]?.verdict ?? counts,
    details: [
      risks.slice(0, LISTED_COUNT).map((risk) => createElement("p", {}, `${risk.dataset}: ${risk.text}`)),
      risks.length > 0 && createElement("p", {}, `Of the latest deliveries: ${counts}`),
      delivered.slice(0, LISTED_COUNT).map((entry) => renderNote(describeDelivery(entry))),
      delivered.length > LISTED_COUNT && renderNote(`and ${formatCount(delivered.length - LISTED_COUNT, "more dataset")}`),
      renderList(unpublished, LISTED_COUNT, renderUnpublishedModel),
    ],
  };
}

function renderUnpublishedModel(model) {
  const [result] = model.results;
  const link = renderLink({ model: model.name, ...(result && { delivery: model.night.delivery }) }, model.name);
  const cause = result?.message && createElement("p", { class: "note line", title: result.message }, result.message);
  const published = model.published_delivery === null ? "never published" : `last published ${model.published_delivery}`;
  return renderEntry(renderBadge(getLatestState(model)), link, published, cause);
}

function summarizeWorkers({ overview: { cluster, job_times } }) {
  const card = { id: "workers", title: "Workers" };
  const problems = listProblems(cluster);
  if (!problems.length && !cluster.workers.length) return { ...card, tone: "neutral", verdict: "No workers yet" };
  if (!problems.length) {
    const [slowest] = listSlowestWorkers(cluster.workers);
    return {
      ...card,
      tone: "success",
      verdict: `${formatCount(cluster.workers.length, "worker")}, none slow`,
      details: [
        renderNote("All are connected and answer in time."),
        slowest && renderNote("Lowest speed: ", createElement("b", {}, slowest.name), `, ${formatSpeed(slowest)} of the median`),
        job_times.filter((times) => times.slowest.length).slice(0, 1).map(renderSlowestWorkers),
      ],
    };
  }
  const states = problems.map(getWorkerState);
  // Each state has an entry, so that many missing workers do not hide a slow one.
  const first = problems.filter((_, index) => states.indexOf(states[index]) === index);
  const listed = [...first, ...problems.filter((worker) => !first.includes(worker))];
  return {
    ...card,
    tone: selectTone(states.map(getTone)),
    verdict: formatStates(states, ["slow", "late", "missing", "rejected"]),
    details: [renderNote(`of ${formatCount(cluster.workers.length, "worker")}`), renderList(listed, LISTED_COUNT + 1, renderWorker)],
  };
}

function summarizeJobs({ overview: { cluster } }) {
  const states = cluster.jobs.map((job) => job.status);
  const verdict = formatStates(states, ["delayed", "running", "queued"]) || "None running";
  return { id: "jobs", title: "Jobs", tone: selectTone(states.map(getTone)), verdict };
}

function summarizeDatasets({ overview, nights }) {
  const risks = overview.datasets.map((dataset) => listRisks(dataset, nights, overview.generated_at));
  const names = overview.datasets.filter((_, index) => risks[index].length).map((dataset) => dataset.name);
  return {
    id: "datasets",
    title: "Datasets",
    tone: selectTone([...risks.flat().map((risk) => risk.tone), overview.datasets.length ? "success" : "neutral"]),
    verdict: names.length ? `${names.length} at risk` : "None at risk",
    details: names.length > 0 && createElement("p", { class: "note line" }, names.join(", ")),
  };
}
