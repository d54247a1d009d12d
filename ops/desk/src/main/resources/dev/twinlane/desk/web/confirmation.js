// The dialog that stands before each action.
import { Component, h } from "./preact.js";
import { Refusal, act, startBy } from "./api.js";
import { plain } from "./format.js";
import { line, otherDesks } from "./parts.js";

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

export class Confirmation extends Component {
  state = { busy: false, slow: false, outcome: null, failure: null, body: undefined };

  /** It makes a halt count once, however often this dialog sends it. */
  #key = crypto.getRandomValues(new BigUint64Array(2)).join("-");

  componentDidMount() {
    this.base.showModal();
    // A stray Enter must not confirm.
    this.base.querySelector(".dismiss").focus();
    this.#readForm();
  }

  /** The way by the other desk takes along what has been filled in. */
  #readForm() {
    const { action, board } = this.props;
    const body = action.body(new FormData(this.base.querySelector("form")), board, this.#key);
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
    try {
      const query = action.local ? "" : startBy(feed, action.startMs ?? START_MS);
      const outcome = action.outcome(await act(action.path + query, body), body, board);
      this.setState({ busy: false, outcome });
    } catch (failure) {
      // A refusal is final, so the next try is a new wish.
      if (failure instanceof Refusal && failure.status < 500) this.#key += "+";
      this.setState({ busy: false, failure });
    }
    clearTimeout(timer);
    this.base?.querySelector(".dismiss").focus();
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
      action.elsewhere?.(board, body) ?? otherDesks(board),
    );
  }

  render({ action, board, onClose }, { busy, outcome, failure }) {
    const asking = outcome === null;
    const dismiss = { type: "button", class: "dismiss", onClick: () => this.base.close() };
    return h(
      "dialog",
      { id: "confirmation", "aria-labelledby": "question", onClose },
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
