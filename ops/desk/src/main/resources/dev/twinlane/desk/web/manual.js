// Trading by hand, and checking and correcting the books.
import { h } from "./preact.js";
import { capital, preciseClock, whole } from "./format.js";
import { shares, table, text } from "./listing.js";
import { line, note } from "./parts.js";
import { Wish } from "./wishes.js";

/** A browser's own words for a pattern that is missed do not say what is wanted. */
function explain({ target }) {
  target.setCustomValidity(target.validity.patternMismatch ? target.title : "");
}

export const field = (label, name, more) =>
  h(
    "label",
    null,
    label,
    h("input", { type: "text", name, autocomplete: "off", onInput: explain, ...more }),
  );

// Tables show numbers with commas, and files have underscores, so both may be typed.
const DIGITS = "(\\d{1,15}|[1-9]\\d{0,2}([,_ ]\\d{3}){1,4})";
const FRACTION = `(${DIGITS}(\\.\\d{0,9})?|\\.\\d{1,9})`;
const format = (pattern, title) => ({ pattern: ` *${pattern} *`, title });
export const WHOLE = format(DIGITS, "A whole number, such as 1000 or 1,000");
export const DECIMAL = format(FRACTION, "A number with a point, such as 0.01");
// A price of 1,250 could be meant with a decimal comma.
const PRICE = format("-?(\\d+(\\.\\d{0,9})?|\\.\\d{1,9})", "A price with no comma, such as 187.25");
const CHANGE = format(`[+\\-]${DIGITS}`, "A change with its sign, such as +100 or -100");

/** Returns a field's number, or undefined if it is empty. */
export const number = (form, name) =>
  form.get(name) ? Number(form.get(name).replaceAll(/[,_ ]/g, "")) : undefined;

const symbol = () => field("Symbol", "symbol", { required: true });
const reason = () => field("Reason (optional)", "reason");

function outcome({ message, done }) {
  const lines = message.split("\n");
  return lines.length === 1
    ? line(done ? "good" : "bad", message)
    : [
        line(done ? "good" : "bad", done ? "All are flat." : "Something is left."),
        h(
          "div",
          { class: "rows", tabIndex: 0 },
          lines.map((words) => h("p", null, words)),
        ),
      ];
}

/** An order can go on after its answer. */
const standing = (answer) => [
  outcome(answer),
  ["saved", "resting"].includes(answer.state) &&
    note(`That was at ${preciseClock(Date.now())}. The strategy's view shows what follows.`),
];

/** Returns the action that goes on with a wish, or null. */
export function repeatOf(wish) {
  const actions = { flatten, flattenGroup, order, cancel, adjust };
  return Object.hasOwn(actions, wish?.repeat) ? { ...actions[wish.repeat](wish.of), wish } : null;
}

/** Returns the action that a link from the other desk, or a reload, brings. */
export function linkedRepeat(hash) {
  const action = repeatOf(Wish.parse(hash.slice(1)));
  action?.wish.keep();
  return action;
}

const flattening = (title, which, repeat, of) => ({
  title,
  verb: "Flatten",
  effect:
    "This pauses, cancels all orders, and closes every position within 5% of its present price. It tries for 30 s, and says what is left.",
  fields: () => [reason(), field("Accounts (only if a flatten has asked for them)", "accounts")],
  path: "/api/flatten",
  repeat,
  of,
  body: (form, board, once) => ({
    ...which,
    accounts: (form.get("accounts") ?? "")
      .split(",")
      .map((one) => one.trim())
      .filter(Boolean),
    reason: form.get("reason"),
    ...once,
  }),
  outcome,
});

export const flatten = (strategy) =>
  flattening(`Flatten ${strategy}`, { strategy }, "flatten", strategy);
export const flattenGroup = (group) =>
  flattening(`Flatten group ${group}`, { group }, "flattenGroup", group);

export const order = (strategy) => ({
  title: `Send an order for ${strategy}`,
  verb: "Send",
  effect: "It counts in the strategy's positions and limits, even while that is paused or faulted.",
  fields: () => [
    h(
      "label",
      null,
      "Side ",
      h(
        "select",
        { name: "side", required: true },
        ["", "buy", "sell", "short"].map((side) => h("option", null, side)),
      ),
    ),
    field("Shares", "quantity", { required: true, ...WHOLE }),
    symbol(),
    field("Limit", "limit", PRICE),
    h("label", null, h("input", { type: "checkbox", name: "market" }), " At any price"),
    h("label", null, h("input", { type: "checkbox", name: "immediate" }), " Immediate or cancel"),
    reason(),
  ],
  path: "/api/order",
  repeat: "order",
  of: strategy,
  body: (form, board, once) => ({
    strategy,
    side: form.get("side"),
    quantity: number(form, "quantity"),
    symbol: form.get("symbol"),
    limit: number(form, "limit"),
    market: form.has("market"),
    immediate: form.has("immediate"),
    reason: form.get("reason"),
    ...once,
  }),
  objection: ({ limit, market }) =>
    market === (limit !== undefined) && "Give a limit, or tick At any price, but not both.",
  outcome: standing,
});

/** `row` is the order as the table showed it, since another may have moved under the pointer. */
export const cancel = (orderId, row) => ({
  title: `Cancel order ${orderId}`,
  verb: "Cancel it",
  effect: "A strategy that is running may send another in its place.",
  fields: () => [
    row && line("info", `${capital(row.side)} ${whole(row.leaves)} ${row.symbol} at ${row.price}.`),
    reason(),
  ],
  path: "/api/cancel",
  repeat: "cancel",
  of: orderId,
  body: (form, board, once) => ({ orderId, reason: form.get("reason"), ...once }),
  outcome: standing,
});

export const adjust = (strategy) => ({
  title: `Adjust a position of ${strategy}`,
  verb: "Adjust",
  effect: "This books a trade, and sends no order. A strategy that is running may trade on it.",
  fields: () => [
    symbol(),
    field("Shares to add or take away", "shares", {
      required: true,
      ...CHANGE,
      placeholder: "+100 or -100",
    }),
    field("Price (optional)", "price", PRICE),
    field("Reason", "reason", { required: true }),
  ],
  path: "/api/adjust",
  repeat: "adjust",
  of: strategy,
  body: (form, board, once) => ({
    strategy,
    symbol: form.get("symbol"),
    shares: number(form, "shares"),
    price: number(form, "price"),
    reason: form.get("reason"),
    ...once,
  }),
  outcome,
});

const DIFFERENCES = [
  text("Strategy", "strategy"),
  text("Symbol", "symbol"),
  shares("Books", "books"),
  text("Broker", "broker"),
  text("Difference", "difference"),
];

export const reconcile = {
  title: "Reconcile with a broker's file",
  verb: "Compare",
  effect:
    "This changes nothing. The file is CSV, with the columns symbol and quantity, and perhaps strategy.",
  fields: () => field("File", "file", { type: "file", required: true }),
  path: "/api/uploads/reconcile",
  local: true,
  body: (form) => form.get("file"),
  outcome: ({ message, differences, gaps }) => [
    line(differences.length + gaps.length ? "bad" : "good", message),
    table(DIFFERENCES, differences, gaps, "The books agree with the file."),
  ],
};
