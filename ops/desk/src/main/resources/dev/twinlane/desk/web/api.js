// Talks to the desk that served the page.

const POLL_MS = 1000;
const READ_PATIENCE_MS = 3000;
const ACTION_PATIENCE_MS = 45000;

/** The desk answered, and said no. Any other failure leaves the outcome unknown. */
export class Refusal extends Error {
  constructor(status, reason) {
    super(reason);
    this.status = status;
  }
}

async function request(path, options, patienceMs) {
  // A relative address would inherit a name and secret typed into the page's, which fetch refuses.
  const signal = AbortSignal.timeout(patienceMs);
  const response = await fetch(location.origin + path, { ...options, signal });
  const body = await response.json();
  if (!response.ok) throw new Refusal(response.status, body.error);
  return body;
}

export function act(path, body, moreHeaders) {
  const headers = { "Content-Type": "application/json", ...moreHeaders };
  return request(path, { method: "POST", headers, body: JSON.stringify(body) }, ACTION_PATIENCE_MS);
}

/** The desk answers with a cookie, so the page never keeps the secret. */
export function signIn(name, secret) {
  const bytes = new TextEncoder().encode(`${name}:${secret}`);
  return act("/api/sign-in", {}, { Authorization: `Basic ${btoa(String.fromCharCode(...bytes))}` });
}

/** The latest answer of one route, which is asked once a second. */
export class Feed {
  value = null;
  failure = null;
  #askedAt = 0;

  constructor(path, onChange) {
    this.#poll(path, onChange);
  }

  /** How long ago the answer was asked for. The wall clock goes on while a laptop sleeps. */
  get ageMs() {
    return Math.abs(Date.now() - this.#askedAt);
  }

  async #poll(path, onChange) {
    for (;;) {
      const pause = new Promise((resolve) => setTimeout(resolve, POLL_MS));
      const askedAt = Date.now();
      try {
        this.value = await request(path, {}, READ_PATIENCE_MS);
        this.#askedAt = askedAt;
        this.failure = null;
      } catch (failure) {
        this.failure = failure;
      }
      onChange();
      await pause;
    }
  }
}
