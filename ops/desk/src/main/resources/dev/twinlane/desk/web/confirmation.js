// The dialog that stands before each action.
import { Component, h } from "./preact.js";
import { Feed, Refusal, act, startBy } from "./api.js";
import { plain } from "./format.js";
import { line, note, otherDesks } from "./parts.js";

/** After this long without an answer, the dialog points to the other desk while it waits on. */
const SLOW_MS = 1000;

/** A desk that gets to an action later than this was held up, and the operator may have gone on. */
const START_MS = 5000;

function failureText(failure, board) {
  if (typeof failure === "string") return line("bad", failure);
  if (failure instanceof Refusal) {
    return line(
      "bad",
      `${failure.status < 500 ? "Refused" : "Not confirmed"}: ${plain(failure.message)}`,
    );
  }
  return line("bad", `${board.desk} did not answer, so this may or may not have been done.`);
}

const newKey = () => crypto.getRandomValues(new BigUint64Array(2)).join("-");

/** A reload, also one that leads through the sign-in, opens what the address names. */
const remember = (hash) => history.replaceState(null, "", `${location.origin}/${hash}`);

/**
 * An action that has a `link` counts once under its key, and its `earlier` try gives the `key`, the
 * `form` and perhaps the `state` to go on from.
 */
export class Confirmation extends Component {
  state = {
    busy: false,
    slow: false,
    outcome: null,
    failure: null,
    body: undefined,
    ...this.props.action.earlier?.state,
  };

  /** It makes an action count once, however often it is sent, and to whichever desk. */
  #key = this.props.action.earlier?.key ?? newKey();

  /** Whether a try under that key may have been carried out. */
  #unsure = this.props.action.earlier !== undefined;

  #form = new URLSearchParams();
  #closed = false;

  componentDidMount() {
    this.base.showModal();
    // A stray Enter must not confirm.
    this.base.querySelector(".dismiss").focus();
    const filledIn = this.props.action.earlier?.form;
    for (const input of filledIn ? this.base.querySelectorAll("[name]") : []) {
      if (input.type === "checkbox") input.checked = filledIn.has(input.name);
      else input.value = filledIn.get(input.name) ?? "";
    }
    if (this.state.outcome !== null) return;
    this.#readForm();
    if (this.#unsure) remember(this.#link());
  }

  componentWillUnmount() {
    this.#closed = true;
    remember("");
  }

  #link() {
    return this.props.action.link?.(this.#key, this.#form) ?? "";
  }

  /** The way by the other desk takes along what has been filled in. */
  #readForm() {
    const { action, board } = this.props;
    const form = new FormData(this.base.querySelector("form"));
    const body = action.body(form, board, this.#key);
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
    remember(this.#link());
    const state = { busy: false };
    try {
      const sent = action.renew ? await action.renew(body) : body;
      const query = action.local ? "" : startBy(feed, action.startMs ?? START_MS);
      const answer = await act(action.path + query, sent);
      if (action.changes) await Feed.refresh(action.changes);
      state.outcome = action.outcome(answer, body, board);
      this.#unsure = false;
    } catch (failure) {
      state.failure = failure;
      this.#unsure ||= !(failure instanceof Refusal && failure.status < 500);
      // Only if every try was refused is the next one a new wish.
      if (!this.#unsure) this.#key = newKey();
    }
    clearTimeout(timer);
    if (!this.#closed) {
      if (!this.#unsure) remember("");
      this.setState(state);
      this.base.querySelector(".dismiss").focus();
    } else if (action.link) {
      this.props.onLate({ ...action, earlier: { key: this.#key, form: this.#form, state } });
    }
  }

  /** Returns the way by the other desk, whenever this one may not get the action done. */
  #detour({ action, board, silent }, { busy, slow, failure, body }) {
    const unanswered =
      failure instanceof Error && !(failure instanceof Refusal && failure.status < 500);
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
          failure && failureText(failure, board),
          asking &&
            !busy &&
            this.#unsure &&
            action.link &&
            note(
              `An earlier try may have been done. Sent again from here, it counts once, under the key ${this.#key}.`,
            ),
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
