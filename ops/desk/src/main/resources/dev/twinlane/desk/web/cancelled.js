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
  const seen = Object.fromEntries(concerned.map((one) => [one.name, one.cancelledUnsent]));
  const show = ({ orders, gaps }) => [
    table(COLUMNS, orders.toReversed(), gaps, "The audit trail does not have them yet."),
    orders.length < total &&
      note(
        `These are the newest ${orders.length}. twinlane cancelled --unacknowledged --limit N lists more.`,
      ),
  ];
  return panel(
    "cancelled",
    badge(
      "warning",
      `${counted(total, "intent")} cancelled unsent, of ${counted(concerned.length, "strategy", "strategies")}`,
    ),
    actionButton(confirm, acknowledge({ total, seen }), "Acknowledge…"),
    h(Live, { path: "/api/unacknowledged", show }),
  );
}
