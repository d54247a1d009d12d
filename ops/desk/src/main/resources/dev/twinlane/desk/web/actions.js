// What an operator can do: the words of each action's confirmation, and its request.
import { h } from "./preact.js";
import { counted, plain, whole } from "./format.js";
import { line, otherDesks } from "./parts.js";

// A strategy's name, or null for all.
const named = (strategy) => strategy ?? "all strategies";
const which = (strategy) => ({ strategy: strategy ?? "*" });
const checkbox = (name, text, more) =>
  h("label", null, h("input", { type: "checkbox", name, ...more }), ` ${text}`);
const cancelResting = (defaultChecked = false) =>
  checkbox("cancel", "Also cancel resting orders at the exchange", { defaultChecked });
const message = (answer) => line("good", answer.message);

/** How far the board shows the log. The cluster refuses to undo anything that came later. */
const seen = (board) => board.lanes.map((lane) => lane.position ?? 0);

/** Returns the strategies on a board that a name, or null, stands for and a restraint holds. */
export const under = (restraint, strategy, board) =>
  board.strategies.filter(
    ({ name, restraints }) => restraints.includes(restraint) && (strategy ?? name) === name,
  );

const NAMES_SHOWN = 5;

function names(strategies) {
  const shown = strategies.slice(0, NAMES_SHOWN).map(({ name }) => name);
  const more = strategies.length - shown.length;
  return shown.join(", ") + (more > 0 ? ` and ${more} more` : "");
}

/** Says which restraints will still hold some strategies once those in `ended` are gone. */
function stays(strategies, ended) {
  const others = new Set(strategies.flatMap(({ restraints }) => restraints));
  return [...others]
    .filter((restraint) => !ended.includes(restraint))
    .map((restraint) => {
      const held = strategies.filter(({ restraints }) => restraints.includes(restraint));
      return line("warning", `Still ${restraint} afterwards: ${names(held)}.`);
    });
}

/** Links to the other desk's page, opened with the confirmation of the halt that `body` asks for. */
export function haltAtOtherDesk(board, { strategy = "*", reason, cancelOrders } = {}) {
  const wish = new URLSearchParams({ halt: strategy });
  if (reason) wish.set("reason", reason);
  if (cancelOrders) wish.set("cancel", "true");
  return otherDesks(board, { verb: "Halt at", hash: `#${wish}` });
}

/** Returns the halt that a link from the other desk asks for, or null. */
export function linkedHalt(hash) {
  const wish = new URLSearchParams(hash.slice(1));
  const strategy = wish.get("halt");
  const filledIn = { reason: wish.get("reason") ?? "", cancelOrders: wish.has("cancel") };
  return strategy ? haltWith(strategy === "*" ? null : strategy, filledIn) : null;
}

function haltOutcome(outcome, body, board) {
  const { reached, unreachable, logged, cancelAsked, liftedSince, gatewayUnconfirmed } = outcome;
  if (liftedSince) return line("bad", "It was halted, but an operator has lifted that already.");
  const { cancelOrders } = body;
  const missed = Object.entries(unreachable);
  const complete = (logged || missed.length === 0) && !gatewayUnconfirmed;
  return [
    line(
      complete ? "good" : "bad",
      complete ? "Halted." : "Halted only in part. The nodes not reached may be trading.",
    ),
    gatewayUnconfirmed &&
      line("bad", "The gateway has not confirmed it. Orders that it already has may still go out."),
    ...(outcome.stillResting ?? []).map((what) => line("bad", `Still resting: ${what}.`)),
    !complete && h("p", null, "Give the halt from their side too: ", haltAtOtherDesk(board, body)),
    h(
      "p",
      null,
      logged
        ? `The log holds the halt, so it binds every ${gatewayUnconfirmed ? "worker" : "node"}.`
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

const haltWith = (strategy, { reason, cancelOrders }) => ({
  title: `Halt ${named(strategy)}`,
  verb: "Halt",
  effect:
    "Orders stop at once, at every node in reach. The halt stays until someone lifts it, also after a restart.",
  fields: () => [
    cancelResting(cancelOrders),
    h(
      "label",
      null,
      "Reason (optional)",
      h("input", { type: "text", name: "reason", autocomplete: "off", defaultValue: reason }),
    ),
  ],
  path: "/api/halt",
  // A halt that is late is still carried out, unless another was lifted since this click.
  startMs: 200,
  body: (form, board, { key }) => ({
    ...which(strategy),
    cancelOrders: form.has("cancel"),
    reason: form.get("reason"),
    key,
    newKey: true,
    seen: seen(board),
  }),
  outcome: haltOutcome,
  elsewhere: haltAtOtherDesk,
});

export const halt = (strategy) => haltWith(strategy, { reason: "", cancelOrders: false });

/** Returns each halt that the log holds over some strategies, with those under it. */
function haltsOver(strategies, idleHalts) {
  const halts = new Map(idleHalts.map((one) => [one.id, { ...one, held: [] }]));
  for (const strategy of strategies) {
    for (const one of strategy.halts) {
      if (!halts.has(one.id)) halts.set(one.id, { ...one, held: [] });
      halts.get(one.id).held.push(strategy);
    }
  }
  return [...halts.values()];
}

/** It names the halts that it lifts, so no other ends, however long its dialog stays open. */
export const lift = (strategy, board) => ({
  title: `Lift the halt of ${named(strategy)}`,
  verb: "Lift",
  effect:
    "The halts that are ticked end, and any other stays. A strategy that nothing else holds trades again at once.",
  fields: () => {
    const halted = under("halted", strategy, board);
    const item = ({ id, text, held }) => {
      const whom = held.length > 1 ? `${whole(held.length)} strategies` : names(held);
      const label = `${whom || "New strategies"}, ${text}`;
      return h("li", null, checkbox("halt", label, { value: id, defaultChecked: true }));
    };
    const latched = halted.filter(({ halts }) => halts.length === 0);
    return [
      h("ul", { class: "choices" }, haltsOver(halted, strategy ? [] : board.idleHalts).map(item)),
      latched.length > 0 &&
        line("warning", `Not in the log yet, and so not lifted: the halt of ${names(latched)}.`),
      stays(halted, ["halted"]),
    ];
  },
  path: "/api/lift",
  body: (form) => ({ ...which(strategy), halts: form.getAll("halt") }),
  objection: ({ halts }) => halts.length === 0 && "No halt is ticked.",
  outcome: ({ message, standing }) =>
    line(Object.keys(standing).length ? "warning" : "good", message),
});

export const resume = (strategy, board) => {
  const shown = () => board.strategies.find(({ name }) => name === strategy);
  return {
    title: `Resume ${strategy}`,
    verb: "Resume",
    effect:
      "This ends its pause, its latch as a runaway and its fault. Make sure that what stopped it is dealt with.",
    fields: () => [
      h("p", null, `It is ${shown().state} `, h("bdi", { class: "soft" }, plain(shown().detail))),
      stays([shown()], ["paused", "runaway", "faulted"]),
    ],
    path: "/api/resume",
    body: () => ({
      strategy,
      seen: seen(board),
      restraints: [shown().state, ...shown().restraints],
    }),
    outcome: message,
  };
};

export const pause = (strategy) => ({
  title: `Pause ${strategy}`,
  verb: "Pause",
  effect: "Its new orders are denied until it is resumed. It still gets events, and can cancel.",
  fields: () => cancelResting(),
  path: "/api/pause",
  body: (form) => ({ strategy, cancelOrders: form.has("cancel") }),
  outcome: message,
});

export const reduceOnly = (strategy) => ({
  title: `Make ${named(strategy)} reduce-only`,
  verb: "Reduce only",
  effect: "Only hedges, and orders that shrink a position, pass from now on.",
  fields: () => cancelResting(),
  path: "/api/reduce-only",
  body: (form) => ({ ...which(strategy), on: true, cancelOrders: form.has("cancel") }),
  outcome: message,
});

export const endReduceOnly = (strategy, board) => ({
  title: `End reduce-only for ${named(strategy)}`,
  verb: "End reduce-only",
  effect: "Orders may grow positions again at once.",
  fields: () => {
    const reducing = under("reduce-only", strategy, board);
    return [h("p", null, `It ends for ${names(reducing)}.`), stays(reducing, ["reduce-only"])];
  },
  path: "/api/reduce-only",
  body: () => ({ ...which(strategy), on: false, seen: seen(board) }),
  outcome: message,
});

/** `listed` and `all` each say how many intents they are, and by which counts they are acknowledged. */
export const acknowledge = (listed, all) => ({
  title: `Acknowledge ${counted(listed.count, "intent")} cancelled unsent`,
  verb: "Acknowledge",
  effect:
    "Those up to the end of this page leave the list at both desks, and stay in the audit trail. Check for unhedged positions first.",
  fields: () =>
    all.count > listed.count &&
    checkbox("all", `Also acknowledge the ${whole(all.count - listed.count)} that are not listed`),
  path: "/api/acknowledge",
  body: (form) => ({ strategy: "*", seen: (form.has("all") ? all : listed).seen }),
  outcome: message,
});

export const siteGone = (site, board) => ({
  title: `Declare ${site} gone`,
  verb: "Declare gone",
  effect: `The witness keeps no more log for ${site}, so the other site's disk holds the only copy until it returns.`,
  path: "/api/site-gone",
  body: () => ({ site, seen: seen(board) }),
  outcome: message,
});

export const handover = (target, obstacle, board) => ({
  title: `Hand over ${target}`,
  verb: "Hand over",
  effect: `Every emitter at ${target} moves to the other site until this is undone. It still steps in for a twin that is down or behind.`,
  fields: () => obstacle && line("warning", `The cluster is not whole: ${obstacle}.`),
  path: "/api/handover",
  body: () => ({ target, seen: seen(board) }),
  outcome: message,
});

export const takeBack = (target, board) => ({
  title: `Undo the handover of ${target}`,
  verb: "Undo",
  effect: `Emitters return to ${target} once it is caught up and stable, and not in maintenance.`,
  path: "/api/handover",
  body: () => ({ target, undo: true, seen: seen(board) }),
  outcome: message,
});

export const endMaintenance = (node, board) => ({
  title: `End the maintenance of ${node}`,
  verb: "End maintenance",
  effect: `${node} gets its work back once it has caught up. A handover stays.`,
  path: "/api/maintenance/end",
  body: () => ({ node, seen: seen(board), timeoutSeconds: 12 }),
  outcome: message,
});

export const signOut = {
  title: "Sign out",
  verb: "Sign out",
  effect: "Trading goes on. You stay signed in at the other desk.",
  path: "/api/sign-out",
  local: true,
  body: () => ({}),
  outcome: () => location.reload(),
};
