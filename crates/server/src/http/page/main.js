// Polls the status, and connects the forms. The watched key is kept in the URL fragment, so a link can share it.

import { fetchJson, getToken, pollRepeatedly, setToken } from "./api.js";
import { renderCharts } from "./charts.js";
import { createElement, getElement, setContent } from "./dom.js";
import { describeStalledFeeds, renderFeeds } from "./feeds.js";
import { formatBytes, formatCount } from "./format.js";
import { watchKey } from "./key.js";
import { listUnreachable, renderReplicas } from "./replicas.js";
import { describeStalledSeals, renderBlockers } from "./sealing.js";

const STATUS_POLL_INTERVAL_MS = 1000;

let statusPolling = new AbortController();
let keyPolling = new AbortController();

function renderState(label, color) {
  getElement("replica-state").className = `badge ${color}`;
  setContent("replica-state", label);
}

function describeState(status, notices) {
  if (!status.is_serving) return ["Catching up", "amber"];
  if (status.refusal_reason) return ["Refusing updates", "red"];
  if (!status.is_routable) return ["Not ready", "red"];
  const hasProblem = status.impairment || notices.some(([color]) => color === "red");
  return hasProblem ? ["Serving, with problems", "amber"] : ["Ready", "green"];
}

function createNotice(color, title, text) {
  return createElement("p", `notice ${color}`, createElement("b", {}, title), " ", text);
}

function describeSpanning({ spanning }) {
  if (!spanning) return null;
  if (!spanning.accepts_updates) return "They refuse updates here.";
  return spanning.seal_blockers.length > 0 ? "They accept updates, but their seals wait." : "They accept updates and seal.";
}

/** Returns the color, the title and the text of each notice. */
function listNotices(status) {
  const unreachable = listUnreachable(status);
  const impairment = status.impairment?.description;
  return [
    ...status.alarms.map((alarm) => ["red", "Alarm", alarm]),
    ["red", "Unreachable regions", unreachable.regions.join(", ")],
    ["amber", "Keyspaces that survive a region", unreachable.regions.length > 0 && describeSpanning(status)],
    ["red", "Unreachable replicas", unreachable.replicas.join(", ")],
    ["red", "Seals stalled", describeStalledSeals(status)],
    ["red", "Feed stalled", describeStalledFeeds(status)],
    status.is_routable
      ? ["amber", "Impaired", impairment]
      : ["red", "Not ready", impairment ?? "An impairment has just ended. Traffic returns within 10 s."],
    ["amber", "Not safe to restart", status.restart_blocker],
  ].filter(([, , text]) => text);
}

function listTotals(status) {
  return Object.entries({
    Keys: formatCount(status.key_count),
    Memory: formatBytes(status.memory_bytes),
    Log: formatBytes(status.log_bytes),
    "Closed, not final": formatCount(status.closed_key_count),
    "Waiting queries": formatCount(status.waiting_request_count),
    Repair: status.is_repairing ? "Running" : "Idle",
  }).map(([label, value]) => createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)));
}

function renderStatus(status) {
  document.title = `${status.name} · latchdb`;
  const notices = listNotices(status);
  renderState(...describeState(status, notices));
  setContent("replica-name", status.name);
  setContent(
    "replica-location",
    `region ${status.region} · failure group ${status.failure_group} · cluster ${status.cluster_id}` +
      (status.shard ? ` · shard ${status.shard.index} of ${status.shard.map.length}` : ""),
  );
  setContent(
    "notices",
    notices.map((notice) => createNotice(...notice)),
  );
  setContent("totals", listTotals(status));
  renderReplicas(status);
  renderCharts(status);
  renderBlockers(status);
  renderFeeds(status);
  getElement("dashboard").hidden = false;
  getElement("dashboard").classList.remove("stale");
  getElement("token-button").hidden = !getToken();
}

function renderFailure(error) {
  renderState("No response", "red");
  setContent("notices", createNotice("red", "No response", `${error.message}. Retrying; any figures below are stale.`));
  getElement("dashboard").classList.add("stale");
}

/** Polling stops meanwhile, so that the page does not inflate the count of failed authentications. */
function promptForToken(errorText) {
  setToken(null);
  statusPolling.abort();
  keyPolling.abort();
  renderState("Signed out", "gray");
  setContent("notices");
  setContent("token-error", errorText);
  getElement("dashboard").hidden = getElement("token-button").hidden = true;
  getElement("token-form").hidden = false;
  getElement("token-input").focus();
}

function startKeyPolling() {
  keyPolling.abort();
  keyPolling = new AbortController();
  getElement("key-input").value = new URLSearchParams(location.hash.slice(1)).get("key") ?? "";
  watchKey(getElement("key-input").value, keyPolling.signal);
}

function startPolling() {
  statusPolling = new AbortController();
  const { signal } = statusPolling;
  startKeyPolling();
  pollRepeatedly(STATUS_POLL_INTERVAL_MS, signal, async () => {
    const { status, error } = await fetchJson("status").then(
      (status) => ({ status }),
      (error) => ({ error }),
    );
    if (signal.aborted) return;
    if (status) renderStatus(status);
    else if (error.code === "NOAUTH") promptForToken(getToken() ? "The token is not valid." : "");
    else renderFailure(error);
  });
}

getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(getElement("token-input").value.trim());
  event.target.reset();
  event.target.hidden = true;
  startPolling();
});
getElement("token-button").addEventListener("click", () => promptForToken(""));
getElement("key-form").addEventListener("submit", (event) => {
  event.preventDefault();
  history.replaceState(null, "", `#${new URLSearchParams({ key: getElement("key-input").value })}`);
  startKeyPolling();
});
addEventListener("hashchange", startKeyPolling);
startPolling();
