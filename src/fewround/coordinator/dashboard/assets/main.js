// The page's state: signing in, refreshing the overview, and choosing a view by the URL's fragment.

import { Connection } from "./connection.js";
import { createElement, updateChildren } from "./dom.js";
import { formatDuration, formatTime } from "./format.js";
import { renderDatasets } from "./datasets.js";
import { renderJobs } from "./jobs.js";
import { renderModel } from "./model.js";
import { renderNights } from "./nights.js";
import { renderResult } from "./result.js";
import { renderSummary } from "./summary.js";
import { renderWorkers } from "./workers.js";

const TOKEN_KEY = "fewround.token";
const TOKEN_PATTERN = /^[!-~]+$/;
const MAXIMUM_CONFIGURATION_BYTES = 2 ** 20;
const INPUT_DELAY_MILLISECONDS = 150;
const TRANSIENT_CODES = ["unreachable", "not_leader", "starting", "store_unavailable"];

const getElement = (id) => document.getElementById(id);
const coordinatorUrls = document.querySelector("meta[name=coordinators]").content.split(" ").filter(Boolean);

let state = null; // null while nobody is signed in

function signIn(token) {
  if (!TOKEN_PATTERN.test(token)) return signOut("A token has only printable ASCII characters, and no spaces.");
  sessionStorage.setItem(TOKEN_KEY, token);
  state = {
    connection: new Connection(coordinatorUrls, token),
    overview: null,
    nights: [],
    refreshedAt: 0,
    isSearching: false,
    inputs: { model: "", worker: "", coefficient: "", order: "change" },
    resource: null,
    loadResource,
  };
  getElement("sign-in").reset();
  renderPage();
  keepRefreshing(state);
}

function signOut(message = "") {
  sessionStorage.removeItem(TOKEN_KEY);
  state = null;
  getElement("sign-in-error").textContent = message;
  renderPage();
  getElement("token").focus();
}

async function keepRefreshing(own) {
  while (state === own) {
    let seconds = 1;
    try {
      seconds = await refreshOverview(own);
    } catch (error) {
      if (state === own && error.code === "unauthorized") return signOut("The coordinators do not accept this token.");
      own.isSearching = true;
    }
    renderPage();
    await new Promise((resolve) => setTimeout(resolve, 1000 * seconds));
    while (document.hidden) {
      await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
    }
  }
}

/** Return the seconds until the next refresh. */
async function refreshOverview(own) {
  const query = new URLSearchParams({ known_revision: own.overview?.revision ?? "" });
  const { text, headers } = await own.connection.findLeader(`/v1/dashboard?${query}`, () => {
    own.isSearching = true;
    renderPage();
  });
  own.overview = JSON.parse(text);
  own.nights = own.overview.nights ?? own.nights;
  own.refreshedAt = Date.now();
  own.isSearching = false;
  if (TRANSIENT_CODES.includes(own.resource?.error?.code)) own.resource = null;
  return Number(headers.get("Refresh-Seconds")) || 2;
}

/**
 * Return the one document that the present view needs, as `{ text, error }`, which lack values until it has arrived.
 * It is requested again when `path` or `version` changes. Meanwhile it has the former text of the same `subject`.
 */
function loadResource(subject, path, version) {
  const known = state.resource;
  if (known?.path !== path || known.version !== version) {
    const resource = { subject, path, version, text: known?.subject === subject ? known.text : null };
    state.resource = resource;
    state.connection
      .loadText(path)
      .then((text) => (resource.text = text), (error) => (resource.error = error))
      .then(renderPage);
  }
  return state.resource;
}

function renderView() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  if (parameters.has("delivery") || parameters.has("job")) return renderResult(state, parameters);
  if (parameters.has("model")) return renderModel(state, parameters.get("model"));
  const side = createElement("div", { class: "column" }, renderWorkers(state), renderJobs(state), renderDatasets(state));
  const columns = createElement("div", { class: "columns" }, renderNights(state), side);
  return createElement("div", { id: "overview" }, renderSummary(state), columns);
}

function renderBanner() {
  const { overview, connection } = state;
  if (state.isSearching) {
    const age = formatDuration((Date.now() - state.refreshedAt) / 1000);
    const isAlone = !coordinatorUrls.length && connection.errors.get(location.origin)?.code === "not_leader";
    return [
      createElement("strong", {}, "Looking for the leader."),
      overview && ` The state below is ${age} old.`,
      [...connection.errors].map(([origin, error]) => createElement("div", {}, `${origin}: ${error.message}`)),
      isAlone && createElement("div", {}, "To follow the leader, list all URLs as `coordinators` in coordinator.toml."),
    ];
  }
  if (overview && !overview.cluster.is_store_confirmed) {
    return "The leader waits for a majority of the workers to confirm its store. Until then the state below may be old.";
  }
  return null;
}

function renderConnection() {
  const { cluster, generated_at } = state.overview;
  const title = `${state.connection.leaderOrigin}, epoch ${cluster.epoch}, release ${cluster.version}`;
  const label = state.isSearching ? "Last leader" : "Leader";
  return [
    createElement("span", { class: `dot ${state.isSearching ? "failure" : "success"}` }),
    createElement("span", { title }, `${label} ${cluster.leader}`),
    createElement("span", { class: "time" }, formatTime(generated_at)),
  ];
}

function renderPage() {
  getElement("sign-in").hidden = state !== null;
  getElement("sign-out").hidden = state === null;
  document.body.classList.toggle("stale", Boolean(state?.isSearching));
  updateChildren(getElement("banner"), state && renderBanner());
  updateChildren(getElement("connection"), state?.overview && renderConnection());
  document.title = "fewround"; // unless the view sets its own
  updateChildren(document.querySelector("main"), state?.overview && renderView());
  if (state?.isSearching) document.title = "No leader · fewround";
}

async function readConfiguration(file) {
  let token;
  try {
    if (file.size <= MAXIMUM_CONFIGURATION_BYTES) token = JSON.parse(await file.text()).token;
  } catch {
    // The parser's message may quote a token.
  }
  getElement("sign-in").reset();
  if (typeof token === "string") signIn(token);
  else signOut(`${file.name} is not a cluster.json with a token.`);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(getElement("token").value.trim());
});
getElement("configuration").addEventListener("change", ({ target }) => target.files[0] && readConfiguration(target.files[0]));
getElement("sign-out").addEventListener("click", () => signOut());

let inputTimer;
document.querySelector("main").addEventListener("input", ({ target }) => {
  state.inputs[target.name] = target.value;
  clearTimeout(inputTimer);
  inputTimer = setTimeout(renderPage, INPUT_DELAY_MILLISECONDS);
});
document.querySelector("main").addEventListener("click", ({ target }) => {
  if (target.dataset.worker === undefined) return;
  document.querySelector("input[name=worker]").value = state.inputs.worker = target.dataset.worker;
  renderPage();
});

addEventListener("hashchange", () => {
  const viewId = document.querySelector("main > *")?.id;
  if (state) {
    state.resource = null; // its frame may be that of a former leader
    state.inputs.coefficient = "";
    const search = document.querySelector("input[name=coefficient]");
    if (search) search.value = "";
  }
  renderPage();
  if (document.querySelector("main > *")?.id !== viewId) scrollTo(0, 0);
});

setInterval(() => state?.isSearching && renderPage(), 1000); // the banner has an age and the coordinators' answers

const savedToken = sessionStorage.getItem(TOKEN_KEY);
if (savedToken) signIn(savedToken);
else signOut();
