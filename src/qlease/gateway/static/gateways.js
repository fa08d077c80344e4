// Requests that fail over between the cluster's gateways.

const HEALTH_TIMEOUT_MS = 2500;
const REQUEST_TIMEOUT_MS = 4000;
const DOWNLOAD_TIMEOUT_MS = 8000;
const DOWNLOAD_ATTEMPT_COUNT = 3;
const DOWNLOAD_RETRY_DELAY_MS = 1000;

export class ResponseError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

const isLoopback = (url) => /^(localhost|127\.[\d.]+|\[::1\])$/.test(url.hostname);

const parseJson = async (blob) => JSON.parse(await blob.text());

/** Returns the whole body, or fails after `timeoutMs` without a byte. Only `maxBytes` lets it return a prefix. */
async function requestUrl(url, timeoutMs, { token, signal, readHeaders, maxBytes = Infinity } = {}) {
  const controller = new AbortController();
  let timer;
  const restartTimeout = () => {
    clearTimeout(timer);
    timer = setTimeout(() => controller.abort(new Error(`no answer within ${timeoutMs / 1000} s`)), timeoutMs);
  };
  const abortRequest = () => controller.abort();
  signal?.throwIfAborted();
  signal?.addEventListener("abort", abortRequest);
  try {
    restartTimeout();
    const headers = token ? { Authorization: `Bearer ${token}` } : {};
    const response = await fetch(url, { headers, cache: "no-store", signal: controller.signal });
    readHeaders?.(response.headers);
    let byteCount = 0;
    const transform = (chunk, stream) => {
      restartTimeout();
      stream.enqueue(chunk);
      byteCount += chunk.length;
      if (response.ok && byteCount > maxBytes) stream.terminate();
    };
    // Chromium cannot read a blob of 600 MB that is constructed from an array of chunks, but can one from a stream.
    const blob = await new Response(response.body.pipeThrough(new TransformStream({ transform }))).blob().catch((error) => {
      throw controller.signal.reason ?? error;
    });
    if (response.ok) return blob;
    const body = await parseJson(blob).catch(() => null);
    throw new ResponseError(response.status, body?.error?.message ?? `HTTP ${response.status}`);
  } finally {
    clearTimeout(timer);
    signal?.removeEventListener("abort", abortRequest);
  }
}

/** Only `fetchHealth` changes the gateway: its answer needs no leader, so its failure is the gateway's own. */
export class Gateways {
  pageUrl = new URL(".", location.href).href;
  currentUrl = this.pageUrl;
  peerUrls = [];
  /** The last body of `/statusz` from the gateway that served the page, or null if it did not answer. */
  pageHealth = null;

  /** Returns the body of `/statusz`. A gateway that is cut off from the leaders is used only if every gateway is. */
  async fetchHealth() {
    const ask = async (url) => {
      const request = requestUrl(`${url}statusz`, HEALTH_TIMEOUT_MS).then(parseJson);
      if (url === this.pageUrl) this.pageHealth = await request.catch(() => null);
      return { url, health: await request };
    };
    const firstUrl = this.pageHealth?.outages.length === 0 ? this.pageUrl : this.currentUrl;
    if (firstUrl !== this.pageUrl) this.pageProbe ??= ask(this.pageUrl).catch(() => null).then(() => (this.pageProbe = null));
    let answer = await ask(firstUrl).catch(() => null);
    if (!answer || answer.health.outages.length) {
      const requests = [...new Set([this.pageUrl, ...this.peerUrls])].filter((url) => url !== firstUrl).map(ask);
      const requireLeaders = async (request) => ((await request).health.outages.length ? Promise.reject() : request);
      const withLeaders = await Promise.any(requests.map(requireLeaders)).catch(() => null);
      answer = withLeaders ?? answer ?? (await Promise.any(requests).catch(() => null));
    }
    if (!answer) throw new Error("no gateway answers");
    this.currentUrl = answer.url;
    this.learnPeers(answer.health.urls);
    return answer.health;
  }

  /** The token goes to no peer with another scheme, and not to this machine's loopback for a remote cluster. */
  learnPeers(urls) {
    const page = new URL(this.pageUrl);
    this.peerUrls = urls
      .map((url) => new URL(url))
      .filter((url) => url.protocol === page.protocol && (isLoopback(page) || !isLoopback(url)))
      .map((url) => url.href);
  }

  /** `session` has the `token`, and the `signal` that aborts its requests. */
  async fetchJson(path, session, parseBody = parseJson, maxBytes = Infinity) {
    const { token, signal, readHeaders } = session;
    return parseBody(await requestUrl(this.currentUrl + path, REQUEST_TIMEOUT_MS, { token, signal, readHeaders, maxBytes }));
  }

  /** A download that stalls, breaks or meets an overload starts again, on the gateway that is current then. */
  async fetchBlob(path, session) {
    for (let attemptCount = 1; ; attemptCount++) {
      try {
        return await requestUrl(this.currentUrl + path, DOWNLOAD_TIMEOUT_MS, session);
      } catch (error) {
        const isFinal = error instanceof ResponseError && error.status < 500 && error.status !== 429;
        if (isFinal || session.signal.aborted || attemptCount === DOWNLOAD_ATTEMPT_COUNT) throw error;
      }
      await new Promise((resolve) => setTimeout(resolve, DOWNLOAD_RETRY_DELAY_MS));
    }
  }
}
