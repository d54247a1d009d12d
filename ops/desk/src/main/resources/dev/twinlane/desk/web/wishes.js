// What an operator wants done, through every try that it takes. An answer can be lost, so a wish
// that trades stays in the browser until a desk has answered it, or the operator gives it up.
import { Refusal } from "./api.js";

const STORED = "wish ";

/** Names the latest keys that were in doubt and are settled, in the storage and in a link. */
const SETTLED = "settled";
const MOST_SETTLED = 20;

/** Names each unsettled wish in a link to the other desk. */
const UNSETTLED = "unsettled";

const settled = () => JSON.parse(localStorage.getItem(SETTLED) ?? "[]");

function settle(key) {
  localStorage.removeItem(STORED + key);
  const keys = [...new Set([...settled(), key])];
  localStorage.setItem(SETTLED, JSON.stringify(keys.slice(-MOST_SETTLED)));
}

const newKey = () => crypto.getRandomValues(new BigUint64Array(2)).join("-");

/** Whether a failure proves that its try did nothing. */
export const isRefusal = (failure) => failure instanceof Refusal && failure.status < 500;

export class Wish {
  /** By key, those that this page knows, so that a late answer reaches every dialog of its wish. */
  static #known = new Map();

  /** It makes the wish count once, however often it is sent, by whomever, and to whichever desk. */
  key = newKey();

  /** The user to whom the cluster counts the key. */
  owner = "";

  /** How many tries have not been refused, and when the first of those was sent. */
  tries = 0;
  sinceMs = 0;

  /** What was filled in at the last of those tries. */
  form = new URLSearchParams();

  /** An action that must count once is named by `repeat`, and is about `of`. No other is stored. */
  constructor({ repeat, of }) {
    Object.assign(this, { repeat, of });
  }

  /** Returns the wish that `text` wrote, or null. Another page may have tried it. */
  static parse(text) {
    const fields = Object.fromEntries(new URLSearchParams(text));
    const { repeat, of, key, owner = "", sinceMs, form } = fields;
    if (!repeat || !of || !key) return null;
    const wish = Wish.#known.get(key) ?? Object.assign(new Wish(fields), { key });
    wish.tries ||= 1;
    wish.sinceMs ||= Number(sinceMs) || Date.now();
    wish.owner ||= owner;
    wish.form = new URLSearchParams(form);
    Wish.#known.set(key, wish);
    return wish;
  }

  /** Returns the wishes that may or may not have been done, the oldest first. */
  static unsettled() {
    return Object.keys(localStorage)
      .filter((name) => name.startsWith(STORED))
      .map((name) => Wish.parse(localStorage.getItem(name)))
      .sort((a, b) => a.sinceMs - b.sinceMs);
  }

  /** Adds to a link how the wishes in doubt stand, since each desk has a storage of its own. */
  static carry(hash) {
    const all = new URLSearchParams(hash.slice(1));
    Wish.unsettled().forEach((wish) => all.append(UNSETTLED, wish.text()));
    settled().forEach((key) => all.append(SETTLED, key));
    return all.size ? `#${all}` : "";
  }

  /** Takes over what a link has carried. A wish that either page has settled stays so. */
  static receive(hash) {
    const all = new URLSearchParams(hash.slice(1));
    all.getAll(SETTLED).forEach(settle);
    for (const wish of all.getAll(UNSETTLED).map(Wish.parse)) {
      if (wish && !settled().includes(wish.key)) wish.keep();
    }
  }

  /** Returns the unsettled wish for an action, or else a new one. */
  static behind(action) {
    const same = ({ repeat, of }) => repeat === action.repeat && of === action.of;
    return (action.repeat && Wish.unsettled().find(same)) || new Wish(action);
  }

  get unsure() {
    return this.tries > 0;
  }

  text(form = this.form) {
    const { repeat, of, key, owner, sinceMs } = this;
    return `${new URLSearchParams({ repeat, of, key, owner, sinceMs, form })}`;
  }

  /** Makes one try, with what `form` holds. */
  async attempt(form, send) {
    const { form: before, key } = this;
    if (this.tries++ === 0) this.sinceMs = Date.now();
    this.form = form;
    this.keep();
    try {
      const answer = await send();
      this.drop(this.tries > 1);
      return answer;
    } catch (failure) {
      if (isRefusal(failure) && key === this.key) this.#onRefused(failure, before);
      throw failure;
    }
  }

  /** The next try is a new wish only if every try was refused. A spent key speaks for them all. */
  #onRefused({ keySpent }, earlierForm) {
    const wasInDoubt = this.tries > 1;
    this.tries = keySpent ? 0 : this.tries - 1;
    if (this.unsure) {
      this.form = earlierForm;
      this.keep();
    } else {
      this.drop(wasInDoubt);
      Wish.#known.delete(this.key);
      this.key = newKey();
    }
  }

  keep() {
    if (!this.repeat || !this.unsure) return;
    Wish.#known.set(this.key, this);
    localStorage.setItem(STORED + this.key, this.text());
  }

  /** The other desk's page may know a wish that was in doubt, and must hear of its end. */
  drop(wasInDoubt = true) {
    if (this.repeat && wasInDoubt) settle(this.key);
    else localStorage.removeItem(STORED + this.key);
  }
}
