// The unfinished jobs with their slowest workers, and the jobs that finished last.

import { renderBadge, renderEntry, renderLink, renderList, renderNote, renderSection } from "./components.js";
import { createElement } from "./dom.js";
import { formatAge, formatCount, formatDuration } from "./format.js";

const LISTED_COUNT = 12;
const STATE_ORDER = ["running", "delayed", "queued"];

export function renderJobs({ overview }) {
  const jobs = STATE_ORDER.flatMap((status) => overview.cluster.jobs.filter((job) => job.status === status));
  const times = new Map(overview.job_times.map((entry) => [entry.job_id, entry]));
  const now = overview.generated_at;
  return renderSection(
    "jobs",
    "Jobs",
    null,
    jobs.length ? renderList(jobs, LISTED_COUNT, (job) => renderUnfinishedJob(job, times.get(job.job_id), now)) : renderNote("No job is running."),
    overview.finished_jobs.length > 0 && [
      createElement("h3", {}, "Finished"),
      renderList(overview.finished_jobs, LISTED_COUNT, (job) => renderFinishedJob(job, now)),
    ],
  );
}

function renderName(job) {
  const title = [job.job_id, job.submitter, job.formula].filter(Boolean).join("\n");
  return createElement("span", { title }, job.model ?? `${job.kind} of ${job.dataset}`);
}

function renderUnfinishedJob(job, times, now) {
  const { progress } = job;
  const phase = job.status !== "queued" && progress && (progress.phase === "round" ? `round ${progress.round_count}` : progress.phase);
  const bar = { value: progress?.covered_row_count, max: progress?.row_count, "aria-label": "Rows of this step" };
  return renderEntry(
    renderBadge(job.status),
    renderName(job),
    [phase, formatDuration(now - job.submitted_at)].filter(Boolean).join(" · "),
    job.status !== "queued" && progress?.row_count > 0 && createElement("progress", bar),
    job.reason && createElement("p", { class: "cause" }, job.reason.message),
    times?.pending_count > 0 && renderTimes(`Waiting for ${formatCount(times.pending_count, "worker")}`, times.pending),
    times?.slowest.length > 0 && renderSlowestWorkers(times),
  );
}

export function renderSlowestWorkers({ exchange, median_seconds, slowest }) {
  return renderTimes(`Slowest in the last step (${exchange}, median ${formatDuration(median_seconds)})`, slowest);
}

function renderTimes(label, times) {
  const renderTime = ({ worker, seconds }) => createElement("span", { class: "unit" }, createElement("b", {}, worker), ` ${formatDuration(seconds)}`);
  return renderNote(`${label}: `, times.map((time, index) => [index > 0 && ", ", renderTime(time)]));
}

function renderFinishedJob(job, now) {
  const hasReport = job.status === "refused" || (job.status === "complete" && ["fit", "refit"].includes(job.kind));
  const cause = job.reason?.message ?? job.error;
  return renderEntry(
    renderBadge(job.status),
    hasReport ? renderLink({ job: job.job_id }, renderName(job)) : renderName(job),
    job.finished_at && `${formatDuration(job.finished_at - job.submitted_at)} · ${formatAge(job.finished_at, now)}`,
    cause && createElement("p", { class: "note line", title: cause }, cause),
  );
}
