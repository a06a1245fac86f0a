// Requests to whichever coordinator leads.

const LEADER_TIMEOUT_MILLISECONDS = 3000; // a paused leader accepts connections and never answers
const SEARCH_TIMEOUT_MILLISECONDS = 15000;
const SEARCH_RETRY_MILLISECONDS = 1000;
const DOCUMENT_TIMEOUT_MILLISECONDS = 120000;

export class RequestError extends Error {
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

export class Connection {
  #token;
  #leaderRequests = new AbortController();

  /** `urls` are the coordinators that the content security policy allows besides this origin. */
  constructor(urls, token) {
    this.#token = token;
    this.origins = [...new Set([location.origin, ...urls.map((url) => new URL(url).origin)])];
    this.leaderOrigin = location.origin;
    this.errors = new Map(); // by origin, since the last answer of a leader
  }

  /** Request `path` from the last leader, or else from every coordinator. */
  async findLeader(path, onSearch) {
    const request = (origin, signal) => this.#sendRequest(origin, path, signal);
    try {
      return await request(this.leaderOrigin, AbortSignal.timeout(LEADER_TIMEOUT_MILLISECONDS));
    } catch {
      this.errors = new Map();
    }
    onSearch();
    const search = new AbortController();
    const signal = AbortSignal.any([search.signal, AbortSignal.timeout(SEARCH_TIMEOUT_MILLISECONDS)]);
    // Each coordinator is polled independently, so that a paused one delays no other.
    const pollCoordinator = async (origin) => {
      while (!signal.aborted) {
        try {
          return [origin, await request(origin, signal)];
        } catch (error) {
          if (search.signal.aborted) break;
          this.errors.set(origin, error);
          if (error.code === "unauthorized" || error.code === "forbidden") break;
        }
        await new Promise((resolve) => setTimeout(resolve, SEARCH_RETRY_MILLISECONDS));
      }
      throw this.errors.get(origin);
    };
    try {
      const [origin, answer] = await Promise.any(this.origins.map(pollCoordinator));
      if (origin !== this.leaderOrigin) {
        this.#leaderRequests.abort();
        this.#leaderRequests = new AbortController();
      }
      this.leaderOrigin = origin;
      return answer;
    } catch ({ errors }) {
      throw errors.find((error) => error.code === "unauthorized") ?? errors[0];
    } finally {
      search.abort();
    }
  }

  /** Return the text of `path`. The request ends with an error if the leader changes. */
  async loadText(path) {
    const signals = [this.#leaderRequests.signal, AbortSignal.timeout(DOCUMENT_TIMEOUT_MILLISECONDS)];
    return (await this.#sendRequest(this.leaderOrigin, path, AbortSignal.any(signals))).text;
  }

  async #sendRequest(origin, path, signal) {
    const headers = { Authorization: `Bearer ${this.#token}` };
    let response, text;
    try {
      response = await fetch(origin + path, { headers, signal, credentials: "omit", redirect: "error" });
      text = await response.text();
    } catch {
      const cause = origin.startsWith("https:") ? ", or this browser does not trust its certificate" : "";
      throw new RequestError("unreachable", `It does not answer${cause}.`);
    }
    if (response.ok) return { text, headers: response.headers };
    if (!response.headers.get("Content-Type")?.startsWith("application/json")) {
      throw new RequestError("unreachable", `A proxy answered with status ${response.status}.`);
    }
    const { error } = JSON.parse(text);
    throw new RequestError(error?.code, error?.message);
  }
}
