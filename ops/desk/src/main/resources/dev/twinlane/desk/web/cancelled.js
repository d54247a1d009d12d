// The intents that were cancelled unsent. They stay on the page until someone acknowledges them.
import { Component, h } from "./preact.js";
import { acknowledge } from "./actions.js";
import { counted, whole } from "./format.js";
import { Live, count, phrase, table, text, time } from "./listing.js";
import { actionButton, badge, note, pageButton, panel } from "./parts.js";
import { LIMIT, SIDE_OR_SHORT } from "./terms.js";

const PAGE_ROWS = 100;

/** How many fit in the table's box, whose height is in tables.css. */
const ROWS_IN_SIGHT = 6;

/** The desk lists at most 10,000. */
const MAX_PAGES = 100;

const COLUMNS = [
  time("Made", "causeTime"),
  text("Strategy", "strategy"),
  text("Order", "orderId"),
  text("Kind", "kind"),
  text("Symbol", "symbol"),
  SIDE_OR_SHORT,
  count("Shares", "quantity"),
  LIMIT,
  phrase("Why", "why"),
];

const sum = (strategies) => strategies.reduce((all, one) => all + one.unacknowledged, 0);

export class Cancelled extends Component {
  /** `only` is a strategy's name, or empty for all. */
  state = { only: "", page: 0 };

  /** The IDs up to the end of the page that was last drawn. Each of them has been shown. */
  #shown = new Set();

  /** A filter that has nothing left to show must not hide the rows of the next incident. */
  static getDerivedStateFromProps({ board }, { only }) {
    const shows = ({ name, unacknowledged }) => unacknowledged > 0 && (!only || name === only);
    return board.strategies.some(shows) ? null : { only: "", page: 0 };
  }

  #controls(concerned, only, page, pages) {
    const onChange = (event) => this.setState({ only: event.target.value, page: 0 });
    const turn = (words, step, disabled) =>
      pageButton(words, disabled, () => this.setState({ page: page + step }));
    return h(
      "div",
      { class: "controls" },
      h(
        "select",
        { "aria-label": "Cancelled intents of", value: only, onChange },
        h("option", { value: "" }, "All strategies"),
        concerned.map((one) =>
          h("option", { value: one.name }, `${one.name} (${whole(one.unacknowledged)})`),
        ),
      ),
      turn("Older", -1, page === 0),
      turn("Newer", 1, page === pages - 1),
    );
  }

  /** Turns back if rows have moved to an earlier page, as they do when others are acknowledged. */
  #turnsBack(orders, first) {
    const unseen = orders.slice(0, first).findIndex(({ orderId }) => !this.#shown.has(orderId));
    if (unseen >= 0) this.setState({ page: Math.floor(unseen / PAGE_ROWS) });
    else this.#shown = new Set(orders.map(({ orderId }) => orderId));
    return unseen >= 0;
  }

  render({ board, confirm }) {
    const concerned = board.strategies.filter((strategy) => strategy.unacknowledged > 0);
    if (concerned.length === 0) return null;
    const { only } = this.state;
    const chosen = concerned.filter(({ name }) => only === "" || name === only);
    const all = {
      count: sum(chosen),
      seen: Object.fromEntries(chosen.map((one) => [one.name, one.cancelledUnsent])),
    };
    const pages = Math.min(MAX_PAGES, Math.ceil(all.count / PAGE_ROWS));
    const page = Math.min(this.state.page, pages - 1);
    const first = page * PAGE_ROWS;
    // The counts come with the rows, so that the button acknowledges exactly those. It cannot leave
    // out a strategy's older intents, so it takes the earlier pages too.
    const rows = ({ orders, seen, gaps }) => [
      table(COLUMNS, orders.slice(first), gaps, "The audit trail does not have them yet."),
      h(
        "div",
        { class: "heading" },
        note(
          all.count > PAGE_ROWS &&
            `${whole(first + 1)}–${whole(orders.length)} of ${whole(all.count)}, the oldest first. `,
          orders.length - first > ROWS_IN_SIGHT && `Scroll for all ${orders.length - first} rows.`,
        ),
        actionButton(confirm, acknowledge({ count: orders.length, seen }, all), "Acknowledge…"),
      ),
    ];
    const show = (answer) => (this.#turnsBack(answer.orders, first) ? null : rows(answer));
    const query = new URLSearchParams({ oldest: true, limit: first + PAGE_ROWS, strategy: only });
    const path = `/api/unacknowledged?${query}`;
    const whose = counted(concerned.length, "strategy", "strategies");
    return panel(
      "cancelled",
      badge("warning", `${counted(sum(concerned), "intent")} cancelled unsent, of ${whose}`),
      this.#controls(concerned, only, page, pages),
      h(Live, { key: path, path, show }),
    );
  }
}
