// The views that open over the page: one strategy, and the whole firm's exposure.
import { Component, h } from "./preact.js";
import { endReduceOnly, halt, lift, pause, reduceOnly, resume } from "./actions.js";
import { capital, preciseClock, profit, whole } from "./format.js";
import { eventList } from "./lists.js";
import { Live, count, money, price, shares, table, text, time } from "./listing.js";
import { LIMIT, SIDE_OR_SHORT } from "./terms.js";
import { adjust, cancel, flatten, order, reconcile } from "./manual.js";
import { actionButton, badge, line, note } from "./parts.js";
import { reason, stateBadge } from "./strategies.js";
import { symbolButtons, symbolTable } from "./symbols.js";

const SYMBOL = text("Symbol", "symbol");
const SIDE = text("Side", "side");
const ORDER = text("Order", "orderId");
const PRICE = price("Price", "price");

const POSITIONS = [
  SYMBOL,
  shares("Shares", "quantity"),
  price("Mark", "mark"),
  money("Realized", "realizedPnl"),
  money("Unrealized", "unrealizedPnl"),
];
const OPEN_ORDERS = [
  time("Made", "created"),
  ORDER,
  SYMBOL,
  SIDE,
  count("Left", "leaves"),
  PRICE,
  text("State", "state"),
];
const REQUESTS = [
  time("Cause", "causeTime"),
  text("Kind", "kind"),
  SYMBOL,
  SIDE_OR_SHORT,
  count("Shares", "quantity"),
  LIMIT,
  text("Outcome", "outcome"),
];
const LOG = [time("Time", "time"), text("Text", "text")];
const GAUGES = [text("Name", "name"), text("Value", "value")];
const EXPOSURE = [
  SYMBOL,
  shares("Net", "net"),
  count("Long", "long"),
  count("Short", "short"),
  price("Mark", "mark"),
  money("Net value", "netValue"),
  count("Strategies", "strategies"),
];
const FILLS = [
  time("Time", "time"),
  text("Strategy", "strategy"),
  text("Kind", "kind"),
  SYMBOL,
  SIDE,
  count("Shares", "quantity"),
  PRICE,
  text("Account", "account"),
  text("Order", "order_id"),
  text("Execution", "execution_id"),
];
const UNHEDGED = [
  time("Made", "created"),
  text("Strategy", "strategy"),
  ORDER,
  SYMBOL,
  SIDE,
  count("Shares", "quantity"),
  count("Filled", "filled"),
  count("Open", "open"),
  count("Missing", "missing"),
];

class Sheet extends Component {
  componentDidMount() {
    this.base.showModal();
  }

  render({ title, buttons, problem, onClose, children }) {
    const close = h("button", { autofocus: true, onClick: () => this.base.close() }, "Close view");
    return h(
      "dialog",
      { id: "details", "aria-labelledby": "details-title", onClose },
      h(
        "div",
        { class: "heading" },
        h("h2", { id: "details-title" }, title),
        h("div", { class: "controls" }, buttons, close),
      ),
      problem && line("bad", `Not live: ${problem} What you see is old.`),
      h("div", { class: problem ? "stale" : "" }, children),
    );
  }
}

const part = (id, title, ...content) => h("section", { id }, h("h3", null, title), ...content);

/** Each restraint has a button of its own, whichever of them gives the state its name. */
function buttons({ name, state, restraints }, board, confirm) {
  const button = (action, words, attributes) =>
    actionButton(confirm, action(name, board), words, attributes);
  const is = (restraint) => restraints.includes(restraint);
  return (
    state !== "retired" && [
      button(order, "Order…"),
      button(adjust, "Adjust…"),
      is("reduce-only")
        ? button(endReduceOnly, "End reduce-only…")
        : button(reduceOnly, "Reduce only…"),
      !is("paused") && button(pause, "Pause…"),
      (is("paused") || is("runaway") || is("faulted")) && button(resume, "Resume…"),
      is("halted") && button(lift, "Lift…"),
      button(flatten, "Flatten…", { class: "danger" }),
      button(halt, "Halt…", { class: "danger" }),
    ]
  );
}

export function strategyDetails(strategy, board, problem, confirm, onClose) {
  const { name, emitter, away, worker, lane, dayPnl } = strategy;
  const live = (path, show, everyMs) =>
    h(Live, { path: `${path}strategy=${encodeURIComponent(name)}`, show, everyMs });
  const cancelling = confirm && {
    title: "Action",
    key: "orderId",
    format: (id, row) => actionButton(confirm, cancel(id, row), "Cancel…", { key: id }),
  };
  const openOrders = [cancelling, ...OPEN_ORDERS].filter(Boolean);
  const from = emitter
    ? `${capital(emitter)}, worker ${worker}${away && `, since ${away}`}`
    : "nowhere";
  return h(
    Sheet,
    {
      key: name,
      title: h("bdi", null, name),
      buttons: buttons(strategy, board, confirm),
      problem,
      onClose,
    },
    h(
      "p",
      { id: "state" },
      problem ? badge("unknown", `was ${strategy.state}`) : stateBadge(strategy),
      " ",
      h("bdi", { class: "soft" }, reason(strategy)),
    ),
    note(`Lane ${lane} · emits from ${from} · P&L today ${profit(dayPnl)}`),
    h(
      "div",
      { class: "parts" },
      part(
        "positions",
        "Positions",
        live("/api/positions?", ({ positions, gaps, oldMarks }) =>
          table(
            POSITIONS,
            positions,
            [...gaps, ...oldMarks.map((symbol) => `the mark of ${symbol} is an old price`)],
            "It holds nothing.",
          ),
        ),
      ),
      part(
        "open-orders",
        "Open orders",
        live("/api/open-orders?", ({ orders, gaps }) => table(openOrders, orders, gaps, "None.")),
      ),
      part(
        "requests",
        "Its last orders, newest first",
        live(
          "/api/orders?limit=50&",
          ({ orders, gaps }) =>
            table(REQUESTS, orders.toReversed(), gaps, "None in the last minute."),
          5000,
        ),
      ),
      part(
        "own-events",
        "Recent events, newest first",
        live("/api/events?", ({ events }) => eventList("Its events", events)),
      ),
      part(
        "log",
        "Its own log, newest first",
        live("/api/log?", ({ lines, gaps }) =>
          table(LOG, lines.toReversed(), gaps, "It has logged nothing."),
        ),
      ),
      part(
        "gauges",
        "Its gauges",
        live("/api/gauges?", ({ gauges, gaps }) => table(GAUGES, gauges, gaps, "It has none.")),
      ),
    ),
  );
}

export function fillDetails(problem, onClose) {
  const show = ({ since, total, fills, gaps }) => [
    note(`${whole(total)} since ${preciseClock(Date.parse(since))}.`),
    table(FILLS, fills, gaps, "None has come yet."),
  ];
  return h(
    Sheet,
    { title: "Live fills", problem, onClose },
    part("fills", "The newest first", h(Live, { path: "/api/fills", everyMs: 250, show })),
  );
}

export function symbolDetails(problem, confirm, onClose) {
  return h(
    Sheet,
    { title: "Symbols", buttons: symbolButtons(confirm), problem, onClose },
    part("symbols", "The latest change first", symbolTable()),
  );
}

export function exposureDetails(problem, confirm, onClose) {
  const bySize = (a, b) => Math.abs(b.netValue ?? 0) - Math.abs(a.netValue ?? 0);
  return h(
    Sheet,
    {
      title: "The firm's exposure",
      buttons: actionButton(confirm, reconcile, "Reconcile…"),
      problem,
      onClose,
    },
    part(
      "unhedged",
      "Linked groups with a leg missing",
      h(Live, {
        path: "/api/unhedged",
        show: ({ legs, gaps }) => table(UNHEDGED, legs, gaps, "None."),
      }),
    ),
    part(
      "exposure",
      "Positions by symbol, the largest first",
      h(Live, {
        path: "/api/exposure",
        show: ({ symbols, gaps }) =>
          table(EXPOSURE, symbols.toSorted(bySize), gaps, "The firm holds nothing."),
      }),
    ),
  );
}
