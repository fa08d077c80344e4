// Signs in, polls a gateway and renders each response.
//
// Health, cluster status, programs and the open program are polled independently, because each needs more of the
// cluster than the one before, and the failure of one must not hide the other that explains it.
// While the first three succeed, one request for an overview replaces them.
// A browser has six connections to a gateway for all tabs, so no poll is sent that would wait for a leader.
// A hidden tab sends none.

import { BatchCache } from "./batches.js";
import { drawGoodput, drawLatencyBudget, drawLatencyHistogram } from "./charts.js";
import * as details from "./details.js";
import { createEmptyNote, createHtml, getElement, patchChildren, saveBlob } from "./dom.js";
import { Gateways, ResponseError } from "./gateways.js";
import { createNodeTable, createProblem, listProblems } from "./health.js";
import { History, WINDOW_S, findQuantile } from "./history.js";
import { FIRST_PAGE, FIRST_QUERY, createNextPage, fetchPage, groupPrograms } from "./listing.js";
import * as panels from "./panels.js";
import * as programs from "./programs.js";
import { Topology } from "./topology.js";

const POLL_INTERVAL_MS = 1000;
// The independent polls resume if the next overview is this late.
const OVERVIEW_MARGIN_MS = 1500;
const CLUSTER_PATH = "v1/cluster?replicas=false";
const UNFINISHED_QUERY = "limit=2000&unfinished=true";
const getListingPath = (query) => `v1/programs?${query}&partial=true`;
const MAX_TOKEN_LENGTH = 1024;
const TOKEN_KEY = "qlease-token";

const gateways = new Gateways();
let activeSession = null;

const readFragment = (name) => new URLSearchParams(location.hash.slice(1)).get(name);
const clearFragment = () => window.history.replaceState(null, "", location.pathname);
const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));
const getFilter = () => getElement("program-filter").value.trim();

/** The `*Error` fields are null while their request succeeds. */
class Session {
  history = new History();
  /** The pages from the first to the selected one. `listing` is the last response, which may be of another page. */
  pages = [FIRST_PAGE];
  listing = null;
  batches = new BatchCache();
  subjectRequests = new Map();
  /** Each part of the overview as last sent, and by path the parts that replace a request during a refresh. */
  overview = { tag: "", intervalMs: POLL_INTERVAL_MS, expiresAt: 0 };
  prefetched = new Map();
  controller = new AbortController();
  signal = this.controller.signal;

  constructor(token) {
    this.token = token;
  }

  async start() {
    await this.update("healthError", () => this.refreshHealth());
    this.poll("healthError", () => this.refreshHealth());
    this.poll("clusterError", () => this.refreshCluster());
    this.poll("programsError", () => this.refreshPrograms());
    this.poll("detailsError", () => this.refreshDetails());
    this.pollOverview();
  }

  async pollOverview() {
    for (let startedAt = performance.now(); activeSession === this; ) {
      await sleep(startedAt + this.overview.intervalMs - performance.now());
      startedAt = performance.now();
      const hasFailed = this.healthError || this.clusterError || this.programsError || this.health.outages.length;
      if (document.hidden || hasFailed || !this.listing || gateways.currentUrl !== gateways.pageUrl) continue;
      await this.refreshOverview().catch(() => (this.overview.expiresAt = 0));
    }
  }

  async refreshOverview() {
    let headers;
    const options = { token: this.token, signal: this.signal, readHeaders: (value) => (headers = value) };
    const parts = await gateways.fetchJson(`v1/dashboard?tag=${this.overview.tag}&unfinished=${Boolean(this.listing.nextPage)}`, options);
    if (parts.health?.outages.length) throw new Error("another gateway may have a leader");
    // A number stands for the program at that index in the last listings.
    const known = this.overview.listings?.flatMap((listing) => listing.programs);
    for (const listing of parts.listings ?? []) listing.programs = listing.programs.map((item) => (typeof item === "number" ? known[item] : item));
    const intervalMs = 1000 * Number(headers.get("Qlease-Poll-Interval") ?? 1);
    const pacing = { tag: headers.get("Qlease-Tag") ?? "", intervalMs, expiresAt: performance.now() + intervalMs + OVERVIEW_MARGIN_MS };
    const { health, cluster, links, processors, listings } = Object.assign(this.overview, parts, pacing);
    this.health = health;
    this.prefetched.set(CLUSTER_PATH, { ...cluster, links, processors });
    [FIRST_QUERY, UNFINISHED_QUERY].forEach((query, index) => this.prefetched.set(getListingPath(query), listings[index]));
    await Promise.all([this.update("clusterError", () => this.refreshCluster()), this.update("programsError", () => this.refreshPrograms())]);
    this.prefetched.clear();
  }

  async poll(errorField, refresh) {
    while (activeSession === this) {
      const interval = sleep(POLL_INTERVAL_MS);
      const isReplaced = errorField !== "detailsError" && performance.now() < this.overview.expiresAt;
      if (!document.hidden && !isReplaced) await this.update(errorField, refresh);
      await interval;
    }
  }

  async update(errorField, refresh) {
    const error = await refresh().then(() => null, (failure) => failure);
    if (activeSession !== this) return;
    if (error instanceof ResponseError && error.status === 401) return signOut(error.message);
    this[errorField] = error && (error instanceof ResponseError || errorField === "healthError" ? error.message : "no answer");
    this.render(errorField);
  }

  fetchJson = async (path, parseBody, maxBytes) => {
    const body = this.prefetched.get(path);
    this.prefetched.delete(path);
    return body ?? gateways.fetchJson(path, this, parseBody, maxBytes);
  };

  /** Throws unless a gateway answers and `group` has a leader. */
  requireLeader(group) {
    if (this.isHealthUnknown) throw new Error("no answer");
    const outage = this.health?.outages.find((item) => item.group === group);
    if (outage) throw new ResponseError(503, `${outage.group} has no leader`);
  }

  async refreshHealth() {
    // The first failure may be that of a request that waited for a connection behind other polls.
    this.health = await gateways.fetchHealth().catch(() => {
      this.isHealthUnknown = true;
      return gateways.fetchHealth();
    });
    this.isHealthUnknown = false;
  }

  async refreshCluster() {
    this.requireLeader("catalog");
    this.user ??= await this.fetchJson("v1/me");
    const cluster = await this.fetchJson(CLUSTER_PATH);
    if (!this.testbed || cluster.map.version !== this.cluster?.map.version) {
      this.testbed = await this.fetchJson("v1/testbed");
      this.topology = null;
    }
    this.cluster = cluster;
    gateways.learnPeers(this.cluster.urls);
    this.history.add(this.cluster);
  }

  async refreshPrograms() {
    this.requireLeader("catalog");
    const page = this.pages.at(-1);
    const missingShards = new Set();
    const listPrograms = async (query) => {
      const response = await this.fetchJson(getListingPath(query));
      for (const shard of response.missing_shards) missingShards.add(shard);
      return response.programs;
    };
    const { programs: listed, nextBefore } = await fetchPage(page, listPrograms);
    if (page === FIRST_PAGE && nextBefore !== null) listed.push(...(await listPrograms(UNFINISHED_QUERY)));
    // The request for a program of a missing shard would occupy a connection until its timeout.
    const allowsLookups = !missingShards.size && (page !== FIRST_PAGE || nextBefore !== null);
    const filterId = getFilter().toLowerCase();
    const listedIds = new Set(listed.map((program) => program.id));
    const needsLookup = allowsLookups && programs.PROGRAM_ID_PATTERN.test(filterId) && !listedIds.has(filterId);
    const found = needsLookup ? await this.fetchJson(`v1/programs/${filterId}`).catch(() => []) : [];
    const rows = groupPrograms(await this.batches.addMembers(listed.concat(found), allowsLookups ? this.fetchJson : null));
    const shown = rows.filter((row) => row.programs.some((program) => listedIds.has(program.id))).flatMap((row) => row.programs);
    const nextPage = nextBefore === null ? null : createNextPage(page, shown, nextBefore);
    if (page === this.pages.at(-1)) this.listing = { page, nextPage, missingShards, listedIds, rows };
  }

  selectPage(pages) {
    this.pages = pages;
    getElement("programs").scrollTop = 0;
    this.renderPrograms();
    this.update("programsError", () => this.refreshPrograms());
  }

  /** A click and a poll share one request, because two copies of a large batch can fill the browser's blob storage. */
  fetchSubject(id) {
    if (!this.subjectRequests.has(id)) {
      const request = details.fetchSubject(id, this.fetchJson);
      this.subjectRequests.set(id, request.finally(() => this.subjectRequests.delete(id)));
    }
    return this.subjectRequests.get(id);
  }

  async refreshDetails() {
    const id = readFragment("program");
    if (id === null) return;
    if (id === this.details?.id && details.isFinal(this.details)) {
      if (this.programsError || !(await details.isDeleted(this.details, this.listing, this.fetchJson))) return;
    }
    if (!programs.PROGRAM_ID_PATTERN.test(id)) throw new ResponseError(404, "a program ID has 24 hexadecimal digits");
    this.requireLeader("catalog");
    try {
      const subject = await this.fetchSubject(id);
      if (id === readFragment("program")) this.details = subject;
    } catch (error) {
      if (id !== readFragment("program")) return;
      if (error.status === 404) this.details = null;
      throw error;
    }
  }

  render(errorField) {
    if (errorField === "detailsError") return this.renderDetails();
    if (errorField === "clusterError" && !this.clusterError) this.renderCluster();
    if (errorField !== "healthError") this.renderPrograms();
    this.renderHealth();
  }

  renderHealth() {
    const cluster = this.clusterError ? null : this.cluster;
    const problems = this.health && !this.healthError ? listProblems(this.health, cluster) : [];
    if (this.healthError) problems.push({ tone: "bad", title: "No data", detail: `${this.healthError}. Retrying.` });
    else if (this.clusterError) problems.push({ tone: "bad", title: "No status", detail: `${this.clusterError}. Retrying.` });
    const { tone, title } = problems[0] ?? (this.health && cluster ? { tone: "good", title: "Healthy" } : { tone: "neutral", title: "Connecting" });
    getElement("health").className = `badge ${tone}`;
    patchChildren(getElement("health"), [title]);
    patchChildren(getElement("identity"), [[this.user?.name, this.health?.gateway].filter(Boolean).join(" on ")]);
    // The role is unknown after a sign-in during the catalog's outage.
    const mayBeOperator = !this.user || this.user.role === "admin";
    patchChildren(getElement("banner"), problems.map((problem) => createProblem(problem, mayBeOperator)));
    getElement("banner").hidden = !problems.length;
    getElement("failover").hidden = gateways.currentUrl === gateways.pageUrl || Boolean(gateways.pageHealth || this.healthError);
    getElement("dashboard").hidden = !this.cluster && !this.health;
    getElement("dashboard").classList.toggle("stale", Boolean(this.clusterError));
    getElement("dashboard").classList.toggle("no-status", !this.cluster);
    const nodes = this.healthError ? this.health?.nodes.map((node) => ({ ...node, state: "unknown" })) : this.health?.nodes;
    if (nodes) patchChildren(getElement("coordinators"), [createNodeTable(nodes, cluster?.shards ?? [])]);
  }

  renderCluster() {
    const { cluster, testbed } = this;
    const corrections = this.history.countRecentCorrections();
    const addedLatency = findQuantile(corrections.bucketCounts, cluster.latency_buckets_ms, 0.99);
    const timeScale = testbed.time_scale === 1 ? "" : ` · time scale ${testbed.time_scale}`;
    // The charts measure their elements, which must be displayed first.
    getElement("dashboard").hidden = false;
    getElement("dashboard").classList.remove("no-status");
    patchChildren(getElement("testbed-summary"), [`${cluster.processors.length} processors · ${cluster.links.length} links${timeScale}`]);
    patchChildren(getElement("indicators"), panels.createIndicators(cluster, corrections, addedLatency));
    patchChildren(getElement("pairs"), panels.createPairOutcomes(cluster));
    patchChildren(getElement("refusals"), panels.createRefusals(cluster));
    patchChildren(getElement("latency-window"), [`against the pair lifetime, last ${WINDOW_S} s`]);
    this.topology ??= new Topology(getElement("topology"), cluster);
    this.topology.update(cluster);
    drawGoodput(getElement("goodput"), this.history.samples);
    drawLatencyBudget(getElement("latency-budget"), cluster.processors, testbed.pair_lifetime_ms * testbed.time_scale, addedLatency?.milliseconds ?? 0);
    drawLatencyHistogram(getElement("latency-histogram"), corrections.bucketCounts, cluster.latency_buckets_ms);
  }

  renderPrograms() {
    if (!this.cluster) return;
    const isAdmin = this.user.role === "admin";
    const { listing, pages } = this;
    const missingGroups = [...(listing?.missingShards ?? [])].map((shard) => `ledger-${shard}`).join(", ");
    const order = pages.length > 1 ? `page ${pages.length}` : "every unfinished one, then the newest";
    const extent = missingGroups ? `incomplete, without those of ${missingGroups}` : order;
    const scope = `${isAdmin ? "of all users" : "yours"}: ${extent}`;
    patchChildren(getElement("programs-scope"), [this.programsError ? `not updating: ${this.programsError}` : scope]);
    if (!listing) return;
    const isCurrent = listing.page === pages.at(-1);
    // A button with the `disabled` attribute would lose the focus.
    getElement("newer-page").ariaDisabled = pages.length === 1;
    getElement("older-page").ariaDisabled = !isCurrent || !listing.nextPage;
    getElement("pages").hidden = pages.length === 1 && isCurrent && !listing.nextPage;
    const listed = programs.selectRows(listing.rows, getFilter());
    const note = this.programsError ? "The programs cannot be listed now." : programs.describeEmptyTable(getFilter(), pages.length, missingGroups);
    patchChildren(getElement("programs"), [listed.length ? programs.createProgramTable(listed, this.cluster.time, isAdmin) : createEmptyNote(note)]);
  }

  renderDetails() {
    const id = readFragment("program");
    const dialog = getElement("details");
    if (id === null) return dialog.close();
    if (!dialog.open) dialog.showModal();
    patchChildren(getElement("details-error"), [this.detailsError ?? ""]);
    const subject = this.details?.id === id ? this.details : null;
    if (subject === this.renderedDetails) return;
    this.renderedDetails = subject;
    patchChildren(getElement("details-title"), [subject?.programs ? "Batch" : "Program"]);
    patchChildren(getElement("details-body"), subject ? details.createDetails(subject) : []);
  }

  /** A large batch takes seconds to read, so a response is dropped if another point was selected meanwhile. */
  async showPoint(input) {
    const [subject, point] = [this.renderedDetails, input.valueAsNumber];
    const error = createHtml("p", { class: "error" }, `The point must be an integer from ${input.min} to ${input.max}.`);
    const nodes = input.validity.valid ? await details.createPointCounts(subject, point) : [error];
    if (subject === this.renderedDetails && input.isConnected && Object.is(point, input.valueAsNumber)) patchChildren(getElement("details-counts"), nodes);
  }

  async download(name) {
    const subject = this.details;
    getElement("download-error").textContent = "";
    try {
      const blob = await details.buildDownload(subject, name, (path) => gateways.fetchBlob(path, this));
      if (activeSession === this) saveBlob(blob, `${subject.id}-${name}`);
    } catch (error) {
      if (activeSession === this) getElement("download-error").textContent = `The download of ${name} failed: ${error.message}`;
    }
  }
}

/** Ends the session's requests, and removes everything of its user from the page and the address. */
function resetPage(isSignedIn) {
  if (activeSession) clearFragment();
  activeSession?.controller.abort();
  activeSession = null;
  const userElementIds = ["programs", "programs-scope", "refusals", "testbed-summary", "identity", "banner"];
  for (const id of [...userElementIds, "details-body", "details-error", "download-error"]) getElement(id).replaceChildren();
  for (const id of ["dashboard", "banner", "failover", "pages"]) getElement(id).hidden = true;
  getElement("details").close();
  getElement("program-filter").value = "";
  getElement("sign-in").hidden = isSignedIn;
  getElement("session").hidden = !isSignedIn;
}

function signIn(token) {
  if (!/^[!-~]+$/.test(token) || token.length > MAX_TOKEN_LENGTH) {
    return signOut(`A token has at most ${MAX_TOKEN_LENGTH} printable ASCII characters, without spaces.`);
  }
  sessionStorage.setItem(TOKEN_KEY, token);
  resetPage(true);
  activeSession = new Session(token);
  activeSession.renderHealth();
  activeSession.start();
}

function signOut(reason) {
  sessionStorage.removeItem(TOKEN_KEY);
  resetPage(false);
  getElement("sign-in-error").textContent = reason;
  getElement("token").focus();
}

/** A token in the fragment (`#token=...`) never reaches the server in a URL, and is removed from the address bar. */
function followLocation() {
  const fragmentToken = readFragment("token");
  if (fragmentToken) clearFragment();
  const token = fragmentToken || sessionStorage.getItem(TOKEN_KEY);
  if (!token) return signOut("");
  if (token !== activeSession?.token) return signIn(token);
  getElement("download-error").textContent = activeSession.detailsError = "";
  activeSession.details = null;
  activeSession.renderDetails();
  activeSession.update("detailsError", () => activeSession.refreshDetails());
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = getElement("token").value.trim();
  getElement("token").value = "";
  signIn(token);
});
getElement("sign-out").addEventListener("click", () => signOut(""));
getElement("open-gateway").addEventListener("click", () => {
  // Each gateway is an origin with its own storage, which a sign-out on another cannot reach.
  const url = `${gateways.currentUrl}#token=${encodeURIComponent(activeSession.token)}`;
  signOut("");
  location.replace(url);
});
getElement("program-filter").addEventListener("input", () => activeSession.renderPrograms());
getElement("pages").addEventListener("click", ({ target }) => {
  if (target.ariaDisabled !== "false") return;
  const { pages, listing } = activeSession;
  activeSession.selectPage(target.id === "older-page" ? [...pages, listing.nextPage] : pages.slice(0, -1));
});
getElement("details").addEventListener("input", (event) => activeSession.showPoint(event.target));
getElement("programs").addEventListener("click", (event) => {
  const id = event.target.closest("tr")?.dataset.key;
  if (!id || event.ctrlKey || event.metaKey || event.shiftKey) return;
  // A new history entry would keep the ID after a sign-out.
  event.preventDefault();
  if (getSelection().isCollapsed || event.target.closest("a")) location.replace(`#program=${id}`);
});
getElement("details").addEventListener("click", (event) => {
  if (event.target.dataset.download) activeSession.download(event.target.dataset.download);
  if (event.target.id === "details-close" || event.target.id === "details") getElement("details").close();
});
getElement("details").addEventListener("close", () => activeSession && !getElement("details").open && clearFragment());
window.addEventListener("hashchange", followLocation);
window.addEventListener("pageshow", (event) => event.persisted && followLocation());
followLocation();
// The gateway may fail while the form is open, so its peers are learned before anyone signs in.
if (!activeSession) gateways.fetchHealth().catch(() => null);
