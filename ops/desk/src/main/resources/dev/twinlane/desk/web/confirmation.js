// The dialog that stands before each action.
import { Component, h } from "./preact.js";
import { Feed, Refusal, act, startBy } from "./api.js";
import { plain, preciseClock } from "./format.js";
import { line, note, otherDesks } from "./parts.js";
import { Wish, isRefusal } from "./wishes.js";

/** After this long without an answer, the dialog points to the other desk while it waits on. */
const SLOW_MS = 1000;

/** A desk that gets to an action later than this was held up, and the operator may have gone on. */
const START_MS = 5000;

function failureText(failure, unsure, board) {
  if (typeof failure === "string") return line("bad", failure);
  if (failure instanceof Refusal) {
    const refused = unsure ? "This try was refused" : "Refused";
    const verdict = isRefusal(failure) ? refused : "Not confirmed";
    return line("bad", `${verdict}: ${plain(failure.message)}`);
  }
  return line("bad", `${board.desk} did not answer, so this may or may not have been done.`);
}

/** A reload, also one that leads through the sign-in, opens what the address names. */
const remember = (hash) => history.replaceState(null, "", `${location.origin}/${hash}`);

/** An action may bring the `wish` to go on with, and the `state` that its last dialog ended in. */
export class Confirmation extends Component {
  state = {
    busy: false,
    slow: false,
    outcome: null,
    failure: null,
    body: undefined,
    ...this.props.action.state,
  };

  #wish = this.props.action.wish ?? Wish.behind(this.props.action);
  #form = new URLSearchParams();
  #closed = false;

  componentDidMount() {
    this.base.showModal();
    // A stray Enter must not confirm.
    this.base.querySelector(".dismiss").focus();
    const filledIn = this.#wish.form;
    for (const input of filledIn.size ? this.base.querySelectorAll("[name]") : []) {
      if (input.type === "checkbox") input.checked = filledIn.has(input.name);
      else input.value = filledIn.get(input.name) ?? "";
    }
    if (this.state.outcome !== null) return;
    this.#readForm();
    if (this.#wish.unsure) remember(this.#link());
  }

  componentWillUnmount() {
    this.#closed = true;
    remember("");
  }

  #link() {
    return this.#wish.repeat ? `#${this.#wish.text(this.#form)}` : "";
  }

  /** The way by the other desk takes along what has been filled in. */
  #readForm() {
    const { action, board } = this.props;
    const form = new FormData(this.base.querySelector("form"));
    this.#wish.owner ||= board.user;
    const body = action.body(form, board, { key: this.#wish.key, keyOwner: this.#wish.owner });
    this.#form = new URLSearchParams(form);
    this.setState({ body });
    return body;
  }

  async #submit(event) {
    event.preventDefault();
    if (this.state.busy) return;
    const { action, board, feed } = this.props;
    const body = this.#readForm();
    const objection = action.objection?.(body);
    if (objection) return this.setState({ failure: objection });
    this.setState({ busy: true, slow: false, failure: null });
    const timer = setTimeout(() => this.setState({ slow: true }), SLOW_MS);
    const wish = this.#wish;
    const state = { busy: false };
    try {
      const answer = await wish.attempt(this.#form, async () => {
        remember(this.#link());
        const sent = action.renew ? await action.renew(body) : body;
        const query = action.local ? "" : startBy(feed, action.startMs ?? START_MS);
        return act(action.path + query, sent);
      });
      if (action.changes) await Feed.refresh(action.changes);
      state.outcome = action.outcome(answer, body, board);
    } catch (failure) {
      state.failure = failure;
    }
    clearTimeout(timer);
    if (!this.#closed) {
      if (!state.failure || !wish.unsure) remember("");
      this.setState(state);
      this.base.querySelector(".dismiss").focus();
    } else if (action.repeat) {
      this.props.onLate({ ...action, wish, state });
    }
  }

  #giveUp() {
    this.#wish.drop();
    this.#wish = new Wish(this.props.action);
    remember("");
    this.#readForm();
    this.setState({ failure: null });
    this.base.querySelector(".dismiss").focus();
  }

  /** Says that the wish may have been done, and how to go on. */
  #doubt() {
    const { repeat, key, sinceMs } = this.#wish;
    const earlier = `An earlier try, at ${preciseClock(sinceMs)}, may have been done.`;
    if (!repeat) return note(earlier);
    return [
      line("warning", `${earlier} Sent again from here, it counts once.`),
      note(
        `Its key is ${key}. `,
        h("button", { type: "button", onClick: () => this.#giveUp() }, "Start a new one instead"),
      ),
    ];
  }

  /** Returns the way by the other desk, whenever this one may not get the action done. */
  #detour({ action, board, silent }, { busy, slow, failure, body }) {
    const unanswered = failure instanceof Error && !isRefusal(failure);
    if (!silent && !unanswered && !(busy && slow && action.elsewhere)) return null;
    const why = silent ? `${board.desk} is silent. ` : "Or ask the other site: ";
    return h(
      "p",
      { class: "detour", role: "alert" },
      why,
      action.elsewhere?.(board, body) ?? otherDesks(board, { hash: this.#link() }),
    );
  }

  render({ action, board, onClose }, { busy, outcome, failure }) {
    const asking = outcome === null;
    const dismiss = { type: "button", class: "dismiss", onClick: () => this.base.close() };
    // The event comes a moment after the closing, when the next dialog may have taken this one's place.
    const onClosed = () => this.#closed || onClose();
    return h(
      "dialog",
      { id: "confirmation", "aria-labelledby": "question", onClose: onClosed },
      h(
        "form",
        { onSubmit: (event) => this.#submit(event), onInput: () => this.#readForm() },
        h("h2", { id: "question" }, action.title, asking && "?"),
        asking && this.#detour(this.props, this.state),
        asking && [h("p", null, action.effect), action.fields?.()],
        h(
          "div",
          { role: "status" },
          busy && "Waiting for the cluster…",
          outcome,
          failure && failureText(failure, this.#wish.unsure, board),
          asking && !busy && this.#wish.unsure && this.#doubt(),
        ),
        h(
          "div",
          { class: "buttons" },
          h("button", dismiss, asking && !busy ? "Go back" : "Close"),
          asking &&
            h("button", { type: "submit", class: "danger", "aria-disabled": busy }, action.verb),
        ),
      ),
    );
  }
}
