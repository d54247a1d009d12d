// The table of strategies. It sorts and filters them all, and draws one page.
import { Component, h } from "./preact.js";
import { halt, lift, resume } from "./actions.js";
import { NONE, capital, duration, plain, profit, signed, whole, words } from "./format.js";
import { actionButton, badge, note, pageButton, panel } from "./parts.js";

const PAGE_ROWS = 50;
const BY_NAME = new Intl.Collator("en", { numeric: true }).compare;

/** In the order of their claim on an operator's attention. */
const STATE_TONES = {
  suspended: "bad",
  faulted: "bad",
  runaway: "bad",
  waiting: "bad",
  unknown: "unknown",
  halted: "stopped",
  paused: "stopped",
  "reduce-only": "stopped",
  closed: "info",
  trading: "good",
  retired: "info",
};
const STATES = Object.keys(STATE_TONES);
const ACTIONS = {
  halted: [lift, "Lift…"],
  runaway: [resume, "Reset…"],
  paused: [resume, "Resume…"],
};
const HASH_TONES = { differ: "bad", copied: "warning", unchecked: "unknown", agree: "good" };

const sound = (s) => (s.state === "trading" || s.state === "closed") && s.standbyReady && !s.denied;
const needsAttention = (s) => s.state !== "retired" && !sound(s);
const FILTERS = {
  "All strategies": () => true,
  "Need attention": needsAttention,
  "Emit from North": (s) => s.emitter === "north",
  "Emit from South": (s) => s.emitter === "south",
  "Away from home": (s) => s.emitter !== "" && s.emitter !== s.home,
};

export function stateBadge({ state, denied }) {
  const tone = STATE_TONES[state];
  return denied && tone === "good" ? badge("warning", `${state}, denied`) : badge(tone, state);
}

/** Says why a strategy is in its state, and what denies its orders. */
export function reason({ state, detail, denied }) {
  const limit = denied && state !== "runaway" && `denied for ${words(denied)}`;
  return [plain(detail), limit].filter(Boolean).join("; ");
}

function emitter({ emitter, home, worker, away: why }) {
  if (!emitter) return NONE;
  const away = emitter !== home && h("span", { class: "soft", title: why }, " away");
  return [h("span", { class: `chip ${emitter}` }, capital(emitter)), ` worker${worker}`, away];
}

function standby({ standbyReady, standbyLagMs }) {
  return standbyLagMs === null
    ? badge("bad", "none")
    : badge(standbyReady ? "good" : "warning", duration(standbyLagMs));
}

function money(pnl, { unpriced, reportsLate }) {
  const doubts = [
    unpriced && `${unpriced} positions have no live price, and are valued at their last, or at cost`,
    reportsLate && "A venue's latest fills may be missing",
  ];
  const title = doubts.filter(Boolean).join(". ") || null;
  return h("span", { class: pnl < 0 ? "loss" : "", title }, title ? "≈ " : "", profit(pnl));
}

const gross = (s) => (s.longValue === null ? null : s.longValue + s.shortValue);
const number = (title, key, format = whole) => ({
  title,
  numeric: true,
  rank: (s) => s[key],
  cell: (s) => format(s[key]),
});

const COLUMNS = [
  { title: "Strategy", rank: (s) => s.name, cell: (s) => h("bdi", { title: s.name }, s.name) },
  {
    title: "State",
    rank: (s) => 2 * STATES.indexOf(s.state) + (s.standbyReady && !s.denied),
    cell: (s) => [stateBadge(s), " ", h("bdi", { class: "soft", title: reason(s) }, reason(s))],
  },
  { title: "Emitter", rank: (s) => `${s.emitter} ${s.worker}`, cell: emitter },
  { ...number("Lane", "lane"), minor: true },
  { ...number("Epoch", "epoch"), minor: true },
  { title: "Standby lag", rank: (s) => s.standbyLagMs ?? Number.MAX_VALUE, cell: standby },
  {
    title: "Hashes",
    rank: (s) => Object.keys(HASH_TONES).indexOf(s.hashes),
    cell: (s) =>
      h(
        "span",
        { title: `last equal at position ${s.agreedPosition}` },
        badge(HASH_TONES[s.hashes], s.hashes),
      ),
  },
  number("Orders", "openOrders"),
  number("Net shares", "netShares", signed),
  { title: "Gross value", numeric: true, rank: gross, cell: (s) => whole(gross(s)), minor: true },
  { ...number("Day P&L", "dayPnl"), cell: (s) => money(s.dayPnl, s) },
  { ...number("Total P&L", "pnl"), cell: (s) => money(s.pnl, s) },
];

/** A narrow window leaves out the minor columns, so that the reason for a state has room. */
const style = ({ numeric, minor }) => `${numeric ? "number" : ""} ${minor ? "minor" : ""}`;

/** Unknown figures go last in either direction. */
function comparison({ rank }, direction) {
  return (a, b) => {
    const [x, y] = [rank(a), rank(b)];
    const order = typeof x === "string" ? BY_NAME(x, y) : x - y;
    return (x === null) - (y === null) || direction * order || a.number - b.number;
  };
}

function matches(strategy, terms) {
  const { name, state, detail, emitter, worker, hashes } = strategy;
  const text = `${name} ${state} ${detail} ${emitter}.worker${worker} ${hashes}`.toLowerCase();
  return terms.every((term) => text.includes(term));
}

function row(strategy, { board, confirm, open }) {
  const [name, ...cells] = COLUMNS.map((column) => column.cell(strategy));
  const [action, text] = ACTIONS[strategy.state] ?? [halt, "Halt…"];
  return h(
    "tr",
    { key: strategy.number },
    h(
      "th",
      { scope: "row" },
      h(
        "button",
        { class: "plain", "aria-haspopup": "dialog", onClick: () => open(strategy.number) },
        name,
      ),
    ),
    cells.map((cell, i) => h("td", { class: style(COLUMNS[i + 1]) }, cell)),
    h(
      "td",
      null,
      strategy.state !== "retired" && actionButton(confirm, action(strategy.name, board), text),
    ),
  );
}

const pageTop = (element) => element.getBoundingClientRect().top + scrollY;

export class StrategyTable extends Component {
  state = { search: "", filter: "All strategies", column: COLUMNS[1], direction: 1, page: 0 };
  #listed = [];

  #top = null;
  // It must act before the browser looks again at what is under the pointer. News of a resize is later.
  #watcher = new MutationObserver(() => this.#holdStill());

  componentDidMount() {
    this.#watcher.observe(document.body, { childList: true, characterData: true, subtree: true });
  }

  componentWillUnmount() {
    this.#watcher.disconnect();
  }

  /** While the pointer is on the rows, they stay put although panels above them come and go. */
  #holdStill() {
    this.base.style.top = "";
    if (this.#top !== null) this.base.style.top = `${this.#top - pageTop(this.base)}px`;
  }

  #point(atRows) {
    this.#top = atRows ? pageTop(this.base) : null;
    // A page that got shorter would scroll.
    document.body.style.minHeight = atRows ? `${document.documentElement.scrollHeight}px` : "";
    this.#holdStill();
  }

  #choose(choice) {
    this.setState({ page: 0, ...choice });
  }

  /** Rows keep their places under the pointer or the focus, so a button is the one aimed at. */
  #list(strategies) {
    if (
      this.base?.querySelector("tbody:hover, tbody :focus-visible") &&
      this.listedFor === this.state
    ) {
      const latest = new Map(strategies.map((strategy) => [strategy.number, strategy]));
      return this.#listed.map(({ number }) => latest.get(number)).filter(Boolean);
    }
    const { search, filter, column, direction } = this.state;
    const terms = search.toLowerCase().split(/\s+/).filter(Boolean);
    this.listedFor = this.state;
    this.#listed = strategies
      .filter(
        (strategy) => FILTERS[filter](strategy) && (terms.length === 0 || matches(strategy, terms)),
      )
      .sort(comparison(column, direction));
    return this.#listed;
  }

  #heading(column) {
    const sorted = column === this.state.column;
    const direction = sorted ? this.state.direction : 0;
    const order = { 1: "ascending", "-1": "descending" }[direction];
    const onClick = () => this.#choose({ column, direction: -direction || 1 });
    const attributes = { scope: "col", class: style(column), "aria-sort": order };
    return h("th", attributes, h("button", { onClick }, column.title));
  }

  #controls(count, page) {
    const first = page * PAGE_ROWS;
    const last = Math.min(count, first + PAGE_ROWS);
    const turn = (text, step, disabled) =>
      pageButton(text, disabled, () => this.#choose({ page: page + step }));
    return h(
      "div",
      { class: "controls" },
      h("input", {
        type: "search",
        "aria-label": "Filter strategies",
        placeholder: "Name, state or worker",
        onInput: (event) => this.#choose({ search: event.target.value }),
      }),
      h(
        "select",
        { "aria-label": "Show", onChange: (event) => this.#choose({ filter: event.target.value }) },
        Object.keys(FILTERS).map((name) => h("option", null, name)),
      ),
      h(
        "span",
        { id: "shown", class: "soft" },
        `${whole(Math.min(count, first + 1))}–${whole(last)} of ${whole(count)}`,
      ),
      turn("Previous", -1, page === 0),
      turn("Next", 1, last === count),
    );
  }

  render({ board }) {
    const { strategies } = board;
    const listed = this.#list(strategies);
    const page = Math.min(this.state.page, Math.max(0, Math.ceil(listed.length / PAGE_ROWS) - 1));
    const rows = listed
      .slice(page * PAGE_ROWS, (page + 1) * PAGE_ROWS)
      .map((strategy) => row(strategy, this.props));
    const head = h(
      "tr",
      null,
      COLUMNS.map((column) => this.#heading(column)),
      h("td"),
    );
    const pointer = {
      onPointerEnter: () => this.#point(true),
      onPointerLeave: () => this.#point(false),
    };
    return panel(
      "strategies",
      "Strategies",
      this.#controls(listed.length, page),
      h(
        "div",
        { class: "sheet" },
        h("table", null, h("thead", null, head), h("tbody", pointer, rows)),
      ),
      listed.length === 0 &&
        note(strategies.length ? "No strategy matches." : "No strategy is known."),
    );
  }
}
