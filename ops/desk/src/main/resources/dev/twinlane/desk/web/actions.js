// What an operator can do, and the dialog that stands before each action.
import { Component, h } from "./preact.js";
import { Refusal, act } from "./api.js";
import { counted, tally } from "./format.js";
import { badge, otherDesks } from "./parts.js";

// A strategy's name, or null for all.
const named = (strategy) => strategy ?? "all strategies";
const which = (strategy) => ({ strategy: strategy ?? "*" });
const line = (tone, text) => h("p", null, badge(tone, text));
const message = (answer) => line("good", answer.message);

function haltOutcome({ reached, unreachable, logged, cancelAsked }, { cancelOrders }, board) {
  const missed = Object.entries(unreachable);
  const complete = logged || missed.length === 0;
  return [
    line(
      complete ? "good" : "bad",
      complete ? "Halted." : "Halted only in part. The nodes not reached may be trading.",
    ),
    !complete && h("p", null, "Give the halt from their side too: ", otherDesks(board)),
    h(
      "p",
      null,
      logged
        ? "The log holds the halt, so it binds every node."
        : "The log does not hold the halt yet.",
    ),
    h(
      "p",
      null,
      "Unsent orders are cancelled, hedges and the later legs of pairs too. Check for unhedged positions.",
    ),
    cancelAsked && h("p", null, "The exchange was asked to cancel resting orders."),
    cancelOrders &&
      !cancelAsked &&
      line(
        "warning",
        "No worker could ask the exchange. Resting orders are cancelled through the log.",
      ),
    h("p", null, `Reached: ${reached.join(", ")}.`),
    missed.length > 0 && line("warning", `${counted(missed.length, "node")} not reached:`),
    missed.length > 0 &&
      h(
        "ul",
        null,
        missed.map(([node, why]) => h("li", null, h("b", null, node), `: ${why}`)),
      ),
  ];
}

export const halt = (strategy) => ({
  title: `Halt ${named(strategy)}`,
  verb: "Halt",
  effect:
    "Orders stop at once, at every node in reach. The halt stays until someone lifts it, also after a restart.",
  fields: () => [
    h(
      "label",
      null,
      h("input", { type: "checkbox", name: "cancel" }),
      " Also cancel resting orders at the exchange",
    ),
    h(
      "label",
      null,
      "Reason (optional)",
      h("input", { type: "text", name: "reason", autocomplete: "off" }),
    ),
  ],
  path: "/api/halt",
  body: (form) => ({
    ...which(strategy),
    cancelOrders: form.has("cancel"),
    reason: form.get("reason"),
  }),
  outcome: haltOutcome,
});

/** It lifts only the halts on the board that it lists, however long its dialog stays open. */
export const lift = (strategy, board) => ({
  title: `Lift the halt of ${named(strategy)}`,
  verb: "Lift",
  effect: "Trading starts again at once. A halt that is not listed here stays.",
  fields: () => {
    const halted = board.strategies.filter(
      ({ name, state }) => state === "halted" && (strategy ?? name) === name,
    );
    const item = ([halt, count]) => h("li", null, `${counted(count, "strategy", "strategies")}, ${halt}`);
    return h("ul", null, [...tally(halted, "detail")].map(item));
  },
  path: "/api/lift",
  body: () => ({ ...which(strategy), seen: board.lanes.map((lane) => lane.position ?? 0) }),
  outcome: ({ message, standing }) => line(Object.keys(standing).length ? "warning" : "good", message),
});

export const resume = (strategy) => ({
  title: `Resume ${strategy}`,
  verb: "Resume",
  effect: "It may trade again at once. Make sure that what stopped it is dealt with.",
  path: "/api/resume",
  body: () => ({ strategy }),
  outcome: message,
});

export const handover = (target, obstacle) => ({
  title: `Hand over ${target}`,
  verb: "Hand over",
  effect: `Every emitter at ${target} moves to the other site, and stays there until this is undone.`,
  fields: () => obstacle && line("warning", `The cluster is not whole: ${obstacle}.`),
  path: "/api/handover",
  body: () => ({ target }),
  outcome: message,
});

export const takeBack = (target) => ({
  title: `Undo the handover of ${target}`,
  verb: "Undo",
  effect: `Emitters return to ${target} once it is caught up and stable.`,
  path: "/api/handover",
  body: () => ({ target, undo: true }),
  outcome: message,
});

export const signOut = {
  title: "Sign out",
  verb: "Sign out",
  effect: "Trading goes on. You stay signed in at the other desk.",
  path: "/api/sign-out",
  body: () => ({}),
  outcome: () => location.reload(),
};

function failureText(failure, board) {
  if (failure instanceof Refusal) {
    return line("bad", `${failure.status < 500 ? "Refused" : "Not confirmed"}: ${failure.message}`);
  }
  return [
    line("bad", `${board.desk} did not answer, so this may or may not have been done.`),
    otherDesks(board),
  ];
}

export class Confirmation extends Component {
  state = { busy: false, outcome: null, failure: null };

  componentDidMount() {
    this.base.showModal();
    // A stray Enter must not confirm.
    this.base.querySelector(".dismiss").focus();
  }

  async #submit(event) {
    event.preventDefault();
    if (this.state.busy) return;
    const { action, board } = this.props;
    const body = action.body(new FormData(event.target));
    this.setState({ busy: true, failure: null });
    try {
      const outcome = action.outcome(await act(action.path, body), body, board);
      this.setState({ busy: false, outcome });
    } catch (failure) {
      this.setState({ busy: false, failure: failureText(failure, board) });
    }
    this.base?.querySelector(".dismiss").focus();
  }

  render({ action, onClose }, { busy, outcome, failure }) {
    const asking = outcome === null;
    const dismiss = { type: "button", class: "dismiss", onClick: () => this.base.close() };
    return h(
      "dialog",
      { "aria-labelledby": "question", onClose },
      h(
        "form",
        { onSubmit: (event) => this.#submit(event) },
        h("h2", { id: "question" }, action.title, asking && "?"),
        asking && [h("p", null, action.effect), action.fields?.()],
        h("div", { role: "status" }, busy && "Waiting for the cluster…", outcome, failure),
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
