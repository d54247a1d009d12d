// Tables of what the desk's listings answer, kept up to date while they are on the page.
import { Component, h } from "./preact.js";
import { Feed, Refusal } from "./api.js";
import { NONE, duration, plain, preciseClock, profit, signed, whole, words } from "./format.js";
import { line, note } from "./parts.js";

const MAX_ROWS = 200;

/** An answer may take long, but the last one must not pass for the present meanwhile. */
const OVERDUE_MS = 4000;
const PRICE = new Intl.NumberFormat("en-US", {
  minimumFractionDigits: 2,
  maximumFractionDigits: 9,
});

/** Each kind of column takes its title, and the key of its cell in a row. */
const column = (format, numeric) => (title, key) => ({ title, key, format, numeric });
export const text = column(String, false);
export const phrase = column(words, false);
export const time = column((when) => preciseClock(Date.parse(when)), false);
export const count = column(whole, true);
export const shares = column(signed, true);
export const price = column(PRICE.format, true);
export const money = column(profit, true);

/** The rows, and whatever the desk says may be missing from them. */
export function table(columns, rows, gaps, none) {
  const align = ({ numeric }) => (numeric ? "number" : "");
  const cell = (row, one) =>
    h("td", { class: align(one) }, row[one.key] == null ? NONE : one.format(row[one.key], row));
  const head = columns.map((one) => h("th", { scope: "col", class: align(one) }, one.title));
  const body = rows.slice(0, MAX_ROWS).map((row) =>
    h(
      "tr",
      null,
      columns.map((one) => cell(row, one)),
    ),
  );
  return [
    (gaps ?? []).map((gap) => line("warning", `Incomplete: ${plain(gap)}.`)),
    rows.length === 0
      ? !gaps?.length && note(none)
      : h(
          "div",
          { class: "rows", tabIndex: 0 },
          h("table", null, h("thead", null, h("tr", null, head)), h("tbody", null, body)),
        ),
    rows.length > MAX_ROWS && note(`These are the first ${MAX_ROWS} of ${whole(rows.length)}.`),
  ];
}

/** Follows the route `path`, and shows what `show` makes of its answer. */
export class Live extends Component {
  componentWillMount() {
    const { path, everyMs = 2000 } = this.props;
    this.staleMs = everyMs + OVERDUE_MS;
    this.feed = new Feed(path, () => this.forceUpdate(), { everyMs, patienceMs: 30_000 });
  }

  componentWillUnmount() {
    this.feed.stop();
  }

  render({ show }) {
    const { value, failure } = this.feed;
    const why = failure instanceof Refusal ? plain(failure.message) : "the desk does not answer";
    return [
      failure && line("bad", `Not live: ${why}.`),
      !failure &&
        value &&
        this.feed.ageMs > this.staleMs &&
        line("unknown", `This is ${duration(this.feed.ageMs)} old.`),
      value ? show(value) : !failure && note("Loading…"),
    ];
  }
}
