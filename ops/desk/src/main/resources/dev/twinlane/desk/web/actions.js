// What an operator can do: the words of each action's confirmation, and its request.
import { h } from "./preact.js";
import { counted, plain, tally } from "./format.js";
import { line, otherDesks } from "./parts.js";

// A strategy's name, or null for all.
const named = (strategy) => strategy ?? "all strategies";
const which = (strategy) => ({ strategy: strategy ?? "*" });
const checkbox = (name, text) =>
  h("label", null, h("input", { type: "checkbox", name }), ` ${text}`);
const cancelResting = () => checkbox("cancel", "Also cancel resting orders at the exchange");
const message = (answer) => line("good", answer.message);

/** The end of an address that opens a page with this halt's confirmation. */
const haltLink = (strategy) => ({ verb: "Halt at", hash: `#halt=${encodeURIComponent(strategy)}` });
export const haltAtOtherDesk = (board, strategy = "*") => otherDesks(board, haltLink(strategy));

/** Returns the halt that a link from the other desk asks for, or null. */
export function linkedHalt(hash) {
  const strategy = new URLSearchParams(hash.slice(1)).get("halt");
  return strategy ? halt(strategy === "*" ? null : strategy) : null;
}

function haltOutcome(
  { reached, unreachable, logged, cancelAsked },
  { strategy, cancelOrders },
  board,
) {
  const missed = Object.entries(unreachable);
  const complete = logged || missed.length === 0;
  return [
    line(
      complete ? "good" : "bad",
      complete ? "Halted." : "Halted only in part. The nodes not reached may be trading.",
    ),
    !complete &&
      h("p", null, "Give the halt from their side too: ", haltAtOtherDesk(board, strategy)),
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
        missed.map(([node, why]) => h("li", null, h("b", null, node), `: ${plain(why)}`)),
      ),
  ];
}

export const halt = (strategy) => ({
  title: `Halt ${named(strategy)}`,
  verb: "Halt",
  effect:
    "Orders stop at once, at every node in reach. The halt stays until someone lifts it, also after a restart.",
  fields: () => [
    cancelResting(),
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
  elsewhere: (board) => haltAtOtherDesk(board, strategy ?? "*"),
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
    const item = ([halt, count]) =>
      h("li", null, `${counted(count, "strategy", "strategies")}, ${halt}`);
    return h("ul", null, [...tally(halted, "detail")].map(item));
  },
  path: "/api/lift",
  body: () => ({ ...which(strategy), seen: board.lanes.map((lane) => lane.position ?? 0) }),
  outcome: ({ message, standing }) =>
    line(Object.keys(standing).length ? "warning" : "good", message),
});

export const resume = (strategy) => ({
  title: `Resume ${strategy}`,
  verb: "Resume",
  effect: "It may trade again at once. Make sure that what stopped it is dealt with.",
  path: "/api/resume",
  body: () => ({ strategy }),
  outcome: message,
});

export const pause = (strategy) => ({
  title: `Pause ${strategy}`,
  verb: "Pause",
  effect: "Its new orders are denied until it is resumed. It still gets events, and can cancel.",
  fields: cancelResting,
  path: "/api/pause",
  body: (form) => ({ strategy, cancelOrders: form.has("cancel") }),
  outcome: message,
});

export const reduceOnly = (strategy) => ({
  title: `Make ${named(strategy)} reduce-only`,
  verb: "Reduce only",
  effect: "Only hedges, and orders that shrink a position, pass from now on.",
  fields: cancelResting,
  path: "/api/reduce-only",
  body: (form) => ({ ...which(strategy), on: true, cancelOrders: form.has("cancel") }),
  outcome: message,
});

export const endReduceOnly = (strategy) => ({
  title: `End reduce-only for ${named(strategy)}`,
  verb: "End reduce-only",
  effect: "Orders may grow positions again at once.",
  path: "/api/reduce-only",
  body: () => ({ ...which(strategy), on: false }),
  outcome: message,
});

/** It acknowledges only as many as were listed, so a later one is listed again. */
export const acknowledge = ({ total, seen }) => ({
  title: `Acknowledge ${counted(total, "intent")} cancelled unsent`,
  verb: "Acknowledge",
  effect:
    "They leave the list at both desks, and stay in the audit trail. Check for unhedged positions first.",
  path: "/api/acknowledge",
  body: () => ({ strategy: "*", seen }),
  outcome: message,
});

export const siteGone = (site) => ({
  title: `Declare ${site} gone`,
  verb: "Declare gone",
  effect: `The witness keeps no more log for ${site}, so the other site's disk holds the only copy until it returns.`,
  path: "/api/site-gone",
  body: () => ({ site }),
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
