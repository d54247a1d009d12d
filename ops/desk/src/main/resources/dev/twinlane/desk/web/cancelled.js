// The intents that were cancelled unsent. They stay on the page until someone acknowledges them.
import { h } from "./preact.js";
import { acknowledge } from "./actions.js";
import { counted } from "./format.js";
import { Live, count, price, table, text, time } from "./listing.js";
import { actionButton, badge, note, panel } from "./parts.js";

const COLUMNS = [
  time("Cause", "causeTime"),
  text("Strategy", "strategy"),
  text("Order", "orderId"),
  text("Kind", "kind"),
  text("Symbol", "symbol"),
  text("Side", "side"),
  count("Shares", "quantity"),
  price("Price", "price"),
];

export function cancelledPanel(board, confirm) {
  const concerned = board.strategies.filter((strategy) => strategy.unacknowledged > 0);
  const total = concerned.reduce((sum, strategy) => sum + strategy.unacknowledged, 0);
  if (total === 0) return null;
  const all = {
    count: total,
    seen: Object.fromEntries(concerned.map((one) => [one.name, one.cancelledUnsent])),
  };
  // The counts come with the rows, so that the button acknowledges exactly those.
  const show = ({ orders, seen, gaps }) => [
    table(COLUMNS, orders, gaps, "The audit trail does not have them yet."),
    h(
      "div",
      { class: "heading" },
      note(
        orders.length < total &&
          `These are the first ${orders.length}. The next are listed once they are acknowledged.`,
      ),
      actionButton(confirm, acknowledge({ count: orders.length, seen }, all), "Acknowledge…"),
    ),
  ];
  return panel(
    "cancelled",
    badge(
      "warning",
      `${counted(total, "intent")} cancelled unsent, of ${counted(concerned.length, "strategy", "strategies")}`,
    ),
    null,
    h(Live, { path: "/api/unacknowledged?oldest=true", show }),
  );
}
