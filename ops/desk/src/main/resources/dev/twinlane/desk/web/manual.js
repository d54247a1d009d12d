// Trading by hand, and checking and correcting the books.
import { h } from "./preact.js";
import { shares, table, text } from "./listing.js";
import { line } from "./parts.js";

export const field = (label, name, more) =>
  h("label", null, label, h("input", { type: "text", name, autocomplete: "off", ...more }));
const PRICE = { pattern: "-?\\d+(\\.\\d{1,9})?", title: "Such as 187.25" };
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

const flattening = (title, which) => ({
  title,
  verb: "Flatten",
  effect:
    "This pauses, cancels all orders, and closes every position within 5% of its present price. It tries for 30 s, and says what is left.",
  fields: reason,
  path: "/api/flatten",
  body: (form) => ({ ...which, reason: form.get("reason") }),
  outcome,
});

export const flatten = (strategy) => flattening(`Flatten ${strategy}`, { strategy });
export const flattenGroup = (group) => flattening(`Flatten group ${group}`, { group });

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
    field("Shares", "quantity", { required: true, inputmode: "numeric", pattern: "\\d{1,13}" }),
    symbol(),
    field("Limit", "limit", PRICE),
    h("label", null, h("input", { type: "checkbox", name: "market" }), " At any price"),
    h("label", null, h("input", { type: "checkbox", name: "immediate" }), " Immediate or cancel"),
    reason(),
  ],
  path: "/api/order",
  body: (form, board, key) => ({
    strategy,
    side: form.get("side"),
    quantity: Number(form.get("quantity")),
    symbol: form.get("symbol"),
    limit: form.get("limit") ? Number(form.get("limit")) : undefined,
    market: form.has("market"),
    immediate: form.has("immediate"),
    reason: form.get("reason"),
    key,
  }),
  objection: ({ limit, market }) =>
    market === (limit !== undefined) && "Give a limit, or tick At any price, but not both.",
  outcome,
});

export const cancel = (orderId) => ({
  title: `Cancel order ${orderId}`,
  verb: "Cancel it",
  effect: "A strategy that is running may send another in its place.",
  fields: reason,
  path: "/api/cancel",
  body: (form, board, key) => ({ orderId, reason: form.get("reason"), key }),
  outcome,
});

export const adjust = (strategy) => ({
  title: `Adjust a position of ${strategy}`,
  verb: "Adjust",
  effect: "This books a trade, and sends no order. A strategy that is running may trade on it.",
  fields: () => [
    symbol(),
    field("Shares to add or take away", "shares", {
      required: true,
      pattern: "[+\\-]\\d{1,13}",
      placeholder: "+100 or -100",
    }),
    field("Price (optional)", "price", PRICE),
    field("Reason", "reason", { required: true }),
  ],
  path: "/api/adjust",
  body: (form, board, key) => ({
    strategy,
    symbol: form.get("symbol"),
    shares: Number(form.get("shares")),
    price: form.get("price") ? Number(form.get("price")) : undefined,
    reason: form.get("reason"),
    key,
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
