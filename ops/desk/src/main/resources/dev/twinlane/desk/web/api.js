// Talks to the desk that served the page.

const POLL_MS = 1000;
const READ_PATIENCE_MS = 3000;
const ACTION_PATIENCE_MS = 45000;

/** The desk answered, and said no. Any other failure leaves the outcome unknown. */
export class Refusal extends Error {
  constructor(status, { error, keySpent = false }) {
    super(error);
    Object.assign(this, { status, keySpent });
  }
}

async function request(path, options, patienceMs) {
  // A relative address would inherit a name and secret typed into the page's, which fetch refuses.
  const signal = AbortSignal.timeout(patienceMs);
  const response = await fetch(location.origin + path, { ...options, signal });
  const body = await response.json();
  if (!response.ok) throw new Refusal(response.status, body);
  return body;
}

/**
 * Returns the query by which the desk starts an action within `graceMs` from now, on its own clock.
 * `board` is the feed whose answers tell that clock.
 */
export function startBy(board, graceMs) {
  const [clock, ns] = board.value.now.split("_");
  return `?startBy=${clock}_${BigInt(ns) + BigInt(board.ageMs + graceMs) * 1_000_000n}`;
}

export function act(path, body, moreHeaders) {
  const [type, content] =
    body instanceof Blob
      ? ["application/octet-stream", body]
      : ["application/json", JSON.stringify(body)];
  const headers = { "Content-Type": type, ...moreHeaders };
  return request(path, { method: "POST", headers, body: content }, ACTION_PATIENCE_MS);
}

/** The desk answers with a cookie, so the page never keeps the secret. */
export function signIn(name, secret) {
  const bytes = new TextEncoder().encode(`${name}:${secret}`);
  return act("/api/sign-in", {}, { Authorization: `Basic ${btoa(String.fromCharCode(...bytes))}` });
}

export const read = (path) => request(path, {}, READ_PATIENCE_MS);

/** The latest answer of one route, which is asked again and again until it is stopped. */
export class Feed {
  static #running = new Map();

  value = null;
  failure = null;
  #askedAt = 0;
  #waitingSince = null;
  #asked = 0;
  #answered = 0;

  constructor(path, onChange, { everyMs = POLL_MS, patienceMs = READ_PATIENCE_MS } = {}) {
    Feed.#running.set(this, { path, onChange });
    this.#poll(path, onChange, everyMs, patienceMs);
  }

  /** Asks a route's feeds again now, so that the next action has seen the last. */
  static refresh(route) {
    const feeds = [...Feed.#running].filter(([, { path }]) => path.startsWith(route));
    return Promise.allSettled(
      feeds.map(([feed, { path, onChange }]) => feed.#ask(path, READ_PATIENCE_MS).then(onChange)),
    );
  }

  /** How long ago the answer was asked for. The wall clock goes on while a laptop sleeps. */
  get ageMs() {
    return Math.abs(Date.now() - this.#askedAt);
  }

  /** Whether the desk has failed to answer, or is taking far longer than it should. */
  get silent() {
    const late = this.#waitingSince !== null && Date.now() - this.#waitingSince > POLL_MS;
    return late || (this.failure !== null && !(this.failure instanceof Refusal));
  }

  stop() {
    Feed.#running.delete(this);
  }

  async #ask(path, patienceMs) {
    const [turn, askedAt] = [++this.#asked, Date.now()];
    const value = await request(path, {}, patienceMs);
    if (turn > this.#answered) [this.value, this.#askedAt, this.#answered] = [value, askedAt, turn];
  }

  async #poll(path, onChange, everyMs, patienceMs) {
    while (Feed.#running.has(this)) {
      const pause = new Promise((resolve) => setTimeout(resolve, everyMs));
      this.#waitingSince = Date.now();
      try {
        await this.#ask(path, patienceMs);
        this.failure = null;
      } catch (failure) {
        this.failure = failure;
      }
      this.#waitingSince = null;
      onChange();
      await pause;
    }
  }
}
