// The datasets, with those at risk first.

import { renderEntry, renderList, renderNote, renderSection, selectTone } from "./components.js";
import { createElement } from "./dom.js";
import { formatAge, formatCount, formatDuration, formatRowCount } from "./format.js";
import { getLatestState } from "./nights.js";

const STALE_SECONDS = 26 * 3600; // as in the alert FewroundSnapshotStale
const LISTED_COUNT = 50;

/** A risk has a `verdict` if it means that last night's delivery is not committed. */
export function listRisks(dataset, nights, now) {
  const { under_replicated_count, missing_count, single_zone_count, absent_member_count, refused_at, committed_at } = dataset;
  const degradedCount = under_replicated_count - missing_count; // null counts as 0
  const hasModels = nights.some((entry) => entry.dataset === dataset.name);
  const isReverted = nights.some(
    (entry) => entry.dataset === dataset.name && entry.nights[0]?.is_reverted && entry.models.map(getLatestState).includes("published"),
  );
  return [
    refused_at !== null && (hasModels || now - refused_at < STALE_SECONDS) && {
      tone: "failure",
      verdict: "A commit was refused",
      text: `A commit was refused ${formatAge(refused_at, now)}, and no delivery has followed. ${dataset.refusal_message}`,
    },
    hasModels && committed_at !== null && now - committed_at > STALE_SECONDS && {
      tone: "warning",
      verdict: `No delivery for ${formatDuration(now - committed_at)}`,
      text: `The latest delivery was committed ${formatAge(committed_at, now)}.`,
    },
    isReverted && {
      tone: "warning",
      verdict: "The latest delivery was reverted",
      text: "The latest delivery was reverted, but its published results still have its rows.",
    },
    missing_count > 0 && {
      tone: "failure",
      text: `${formatCount(missing_count, "block")} with no copy on any worker that answers.`,
    },
    degradedCount > 0 && {
      tone: "failure",
      text: `${formatCount(degradedCount, "block")} with ${dataset.replica_count > 1 ? `fewer than ${dataset.replica_count} copies${missing_count === null ? ", or with none" : ""}` : "no copy"}.`,
    },
    single_zone_count > 0 && { tone: "warning", text: `${formatCount(single_zone_count, "block")} in fewer than two zones.` },
    absent_member_count > 0 && {
      tone: "warning",
      text: `No answer from ${absent_member_count.toLocaleString("en")} of its ${formatCount(dataset.member_count, "worker")}.`,
    },
  ].filter(Boolean);
}

export function renderDatasets({ overview, nights }) {
  const now = overview.generated_at;
  const entries = overview.datasets.map((dataset) => [dataset, listRisks(dataset, nights, now)]);
  entries.sort(([, first], [, second]) => second.length - first.length);
  const renderDataset = ([dataset, risks]) => {
    const isEmpty = dataset.committed_at === null;
    const tone = isEmpty && !risks.length ? "neutral" : selectTone(["success", ...risks.map((risk) => risk.tone)]);
    return renderEntry(
      createElement("span", { class: `badge ${tone}` }, risks.length ? "at risk" : isEmpty ? "empty" : "ok"),
      dataset.name,
      !isEmpty && `${formatRowCount(dataset.row_count)} · ${formatAge(dataset.committed_at, now)}`,
      risks.map((risk) => createElement("p", { class: "cause" }, risk.text)),
      !isEmpty && dataset.under_replicated_count === null && renderNote("This leader has not counted its copies yet."),
    );
  };
  return renderSection("datasets", "Datasets", null, entries.length ? renderList(entries, LISTED_COUNT, renderDataset) : renderNote("No dataset yet."));
}
