// Signs in, polls the gateway and renders each response.

import { drawGoodput, drawLatencyBudget, drawLatencyHistogram } from "./charts.js";
import { getElement } from "./dom.js";
import { History, WINDOW_S, findQuantile } from "./history.js";
import * as panels from "./panels.js";
import { Topology } from "./topology.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 4000;
const PROGRAM_COUNT = 100;
const TOKEN_KEY = "qlease-token";

class AuthenticationError extends Error {}

let activeSession = null;

class Session {
  history = new History();

  constructor(token) {
    this.token = token;
  }

  async fetchJson(path) {
    const headers = { Authorization: `Bearer ${this.token}` };
    const response = await fetch(path, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    const body = await response.json();
    if (response.ok) return body;
    throw new (response.status === 401 ? AuthenticationError : Error)(body.error.message);
  }

  async poll() {
    while (activeSession === this) {
      const interval = new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
      try {
        await this.refresh();
      } catch (error) {
        if (activeSession !== this) return;
        if (error instanceof AuthenticationError) return signOut(error.message);
        showConnectionError(error.message);
      }
      await interval;
    }
  }

  /** The program list needs every shard, so its failure must not hide the status that explains it. */
  async refresh() {
    this.user ??= await this.fetchJson("v1/me");
    this.testbed ??= await this.fetchJson("v1/testbed");
    const programsRequest = this.fetchJson(`v1/programs?limit=${PROGRAM_COUNT}`).catch(() => null);
    const cluster = await this.fetchJson("v1/cluster");
    if (activeSession !== this) return;
    this.history.add(cluster);
    this.renderHeader(cluster);
    this.renderCluster(cluster);
    const page = await programsRequest;
    if (activeSession === this) this.renderPrograms(page, cluster.time);
  }

  renderHeader(cluster) {
    showView("dashboard");
    showHealth(...panels.summarizeHealth(cluster));
    getElement("identity").textContent = `${this.user.name} on ${cluster.gateway}`;
    const timeScale = this.testbed.time_scale === 1 ? "" : ` · time scale ${this.testbed.time_scale}`;
    getElement("testbed-summary").textContent = `${cluster.processors.length} processors · ${cluster.links.length} links${timeScale}`;
  }

  renderCluster(cluster) {
    const corrections = this.history.countRecentCorrections();
    const addedLatency = findQuantile(corrections.bucketCounts, cluster.latency_buckets_ms, 0.99);
    const lifetimeMs = this.testbed.pair_lifetime_ms * this.testbed.time_scale;
    getElement("indicators").replaceChildren(...panels.createIndicators(cluster, corrections, addedLatency));
    getElement("pairs").replaceChildren(...panels.createPairOutcomes(cluster));
    getElement("coordinators").replaceChildren(panels.createCoordinatorTable(cluster));
    getElement("refusals").replaceChildren(...panels.createRefusals(cluster));
    getElement("latency-window").textContent = `against the pair lifetime, last ${WINDOW_S} s`;
    this.topology ??= new Topology(getElement("topology"), cluster);
    this.topology.update(cluster);
    drawGoodput(getElement("goodput"), this.history.samples);
    drawLatencyBudget(getElement("latency-budget"), cluster.processors, lifetimeMs, addedLatency?.milliseconds ?? 0);
    drawLatencyHistogram(getElement("latency-histogram"), corrections.bucketCounts, cluster.latency_buckets_ms);
  }

  renderPrograms(page, now) {
    const isAdmin = this.user.role === "admin";
    const scope = `${isAdmin ? "of all users" : "yours"}, newest first`;
    getElement("programs-scope").textContent = page ? scope : "not updating: a shard does not answer";
    if (page) getElement("programs").replaceChildren(panels.createProgramTable(page.programs, now, isAdmin));
  }
}

function showView(id) {
  getElement("sign-in").hidden = id !== "sign-in";
  getElement("session").hidden = getElement("dashboard").hidden = id !== "dashboard";
  getElement("dashboard").classList.remove("stale");
  getElement("banner").hidden = true;
}

function showHealth(tone, text) {
  Object.assign(getElement("health"), { className: `badge ${tone}`, textContent: text });
}

function showConnectionError(message) {
  showHealth("bad", "No data");
  getElement("dashboard").classList.add("stale");
  Object.assign(getElement("banner"), { hidden: false, textContent: `The cluster does not answer (${message}). Retrying.` });
}

function signIn(token) {
  if (!/^[!-~]+$/.test(token)) return signOut("A token consists of printable ASCII characters, without spaces.");
  sessionStorage.setItem(TOKEN_KEY, token);
  getElement("programs").replaceChildren();
  activeSession = new Session(token);
  activeSession.poll();
}

function signOut(reason) {
  activeSession = null;
  sessionStorage.removeItem(TOKEN_KEY);
  for (const id of ["programs", "refusals", "testbed-summary"]) getElement(id).replaceChildren();
  showView("sign-in");
  getElement("sign-in-error").textContent = reason;
  getElement("token").focus();
}

/** A token in the fragment (`#token=...`) never reaches the server in a URL, and is removed from the address bar. */
function restoreSession() {
  const fragmentToken = new URLSearchParams(location.hash.slice(1)).get("token");
  if (fragmentToken) window.history.replaceState(null, "", location.pathname);
  const token = fragmentToken || sessionStorage.getItem(TOKEN_KEY);
  if (token) signIn(token);
  else signOut("");
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = getElement("token").value.trim();
  getElement("token").value = "";
  signIn(token);
});
getElement("sign-out").addEventListener("click", () => signOut(""));
window.addEventListener("hashchange", restoreSession);
restoreSession();
