// The report of a model's night or of a job, in a sandboxed frame.

import { renderBadge, renderLink, renderNote } from "./components.js";
import { createElement } from "./dom.js";
import { formatTime } from "./format.js";
import { describeStatus, findModel } from "./nights.js";

const frames = new WeakMap(); // by resource, its frame's id and origin
let frameCount = 0;

export function renderResult(state, parameters) {
  const [name, delivery, jobId] = ["model", "delivery", "job"].map((key) => parameters.get(key));
  const steps = jobId ? [`Job ${jobId}`] : [renderLink({ model: name }, name), " / ", delivery];
  const title = createElement("h1", {}, createElement("a", { href: "#" }, "Overview"), " / ", steps);
  document.title = `${jobId ?? `${name} ${delivery}`} · fewround`;
  const content = jobId ? renderReport(state, formatJobPath(jobId), jobId) : renderNight(state, name, delivery);
  return createElement("div", { id: "result" }, title, content);
}

function formatJobPath(jobId) {
  return `/v1/jobs/${encodeURIComponent(jobId)}/report`;
}

function renderNight(state, name, delivery) {
  const { nights, model } = findModel(state, name) ?? {};
  const index = nights?.findIndex((night) => night.delivery === delivery);
  const result = model?.results[index];
  if (!result) return renderNote("The model has no result for this delivery among its latest nights.");
  const facts = [
    result.job_id && `job ${result.job_id}`,
    result.is_imported ? "imported" : `version ${result.version}`,
    result.status !== "running" && formatTime(result.recorded_at),
    nights[index].is_reverted && "the delivery has been reverted",
  ];
  // A later night is published only if this hold has ended. One published earlier precedes a backfill.
  const successor = nights[model.results.slice(0, index).findLastIndex((later) => later?.status === "published" && later.recorded_at > result.recorded_at)];
  const remedy = successor ? renderNote(`This hold has ended: the later delivery ${successor.delivery} is published.`) : renderRemedy(result.job_id);
  let path = null;
  if (result.status === "published" || result.status === "held") {
    path = `/v1/models/${encodeURIComponent(name)}/results/${encodeURIComponent(delivery)}/report`;
  } else if (result.status === "refused" && result.job_id && !result.is_imported) {
    path = formatJobPath(result.job_id);
  }
  return [
    createElement(
      "div",
      { class: "card outcome" },
      renderNote(renderBadge(result.status, describeStatus(result)), " ", facts.filter(Boolean).join(" · ")),
      result.message && createElement("p", { class: "cause" }, result.message),
      result.status === "held" && !nights[index].is_reverted && remedy,
    ),
    path && renderReport(state, path, `${name}-${delivery}`, `${result.job_id} ${result.status}`),
  ];
}

function renderRemedy(jobId) {
  const [accept, revert] = [`fewround model accept ${jobId}`, "fewround dataset revert"].map((text) => createElement("code", {}, text));
  return renderNote("If the rows are right, ", accept, " publishes it. Otherwise undo their delivery with ", revert, ".");
}

function renderReport(state, path, fileName, version) {
  const resource = state.loadResource(`${path} ${version}`, path, version);
  if (resource.error) return renderNote(resource.error.message);
  if (!resource.text) return renderNote("Loading the report…");
  // The frame comes from the leader, since the coordinator of this page may be down.
  if (!frames.has(resource)) frames.set(resource, [`report-${++frameCount}`, state.connection.leaderOrigin]);
  const [id, origin] = frames.get(resource);
  const frame = createElement("iframe", { id, title: "Report", sandbox: "allow-scripts", src: `${origin}/ui/report.html` });
  frame.addEventListener("load", () => frame.contentWindow.postMessage(resource.text, "*"), { once: true });
  const button = createElement("button", { id: `${id}-download`, type: "button" }, "Download the report");
  button.addEventListener("click", () => downloadReport(resource.text, fileName));
  return [button, frame];
}

function downloadReport(text, fileName) {
  const href = URL.createObjectURL(new Blob([text], { type: "application/octet-stream" }));
  createElement("a", { href, download: `${fileName}.html` }).click();
  setTimeout(() => URL.revokeObjectURL(href));
}
