// The instruments, and the actions that list and change them.
import { Component, h } from "./preact.js";
import { whole } from "./format.js";
import { Live, count, price, table, text } from "./listing.js";
import { DECIMAL, field, number, WHOLE } from "./manual.js";
import { actionButton, line, note } from "./parts.js";

const action = (verb, path, effect, fields, body) => ({
  title: `${verb} a symbol`,
  verb,
  effect,
  fields: () => [field("Symbol", "symbol", { required: true }), fields()],
  path: `/api/symbol/${path}`,
  body: (form) => ({ symbol: form.get("symbol"), ...body(form) }),
  changes: "/api/symbols",
  outcome: ({ message, done }) =>
    done ? line("good", message.split("\n")[0]) : line("bad", message),
});

const termFields = () => [
  field("Tick size", "tickSize", DECIMAL),
  field("Lot size", "lotSize", WHOLE),
  field("Multiplier", "multiplier", DECIMAL),
];
const terms = (form) => ({
  tickSize: number(form, "tickSize"),
  lotSize: number(form, "lotSize"),
  multiplier: number(form, "multiplier"),
});

const ACTIONS = [
  action(
    "List",
    "add",
    "Strategies can then subscribe to it. What you leave empty is as for a share.",
    () => [
      termFields(),
      h("label", null, h("input", { type: "checkbox", name: "signed" }), " Prices can be negative"),
    ],
    (form) => ({ ...terms(form), negativePrices: form.has("signed") || undefined }),
  ),
  action(
    "Change",
    "set",
    "All its strategies are told. A new multiplier also counts for past profits.",
    termFields,
    terms,
  ),
  action(
    "Rename",
    "rename",
    "Orders bear the new ticker at once. Positions stay.",
    () => field("New ticker", "to", { required: true }),
    (form) => ({ to: form.get("to") }),
  ),
  action(
    "Split",
    "split",
    "Every position becomes new shares, at the same cost. The market must be closed.",
    () => [
      field("New shares", "newShares", { ...WHOLE, required: true }),
      field("For so many old shares", "oldShares", { ...WHOLE, required: true }),
    ],
    (form) => ({ newShares: number(form, "newShares"), oldShares: number(form, "oldShares") }),
  ),
  action(
    "Delist",
    "delist",
    "A FIX venue is no longer asked for its prices. Positions stay.",
    () => null,
    () => ({}),
  ),
];

const COLUMNS = [
  text("Symbol", "symbol"),
  text("Venue", "venue"),
  price("Tick size", "tickSize"),
  count("Lot", "lotSize"),
  price("Multiplier", "multiplier"),
  { title: "Negative prices", key: "negativePrices", format: (can) => (can ? "yes" : "no") },
  text("Note", "note"),
];

/** That of the table which the page shows. */
let shownRevision = 0;

/** The cluster refuses to replace a change that came after the dialog was opened. */
function asSeen(one) {
  const seenRevision = shownRevision;
  return { ...one, body: (form) => ({ ...one.body(form), seenRevision }) };
}

export function symbolButtons(confirm) {
  const open = confirm && Object.assign((one) => confirm(asSeen(one)), { paths: confirm.paths });
  return ACTIONS.map((one) => actionButton(open, one, `${one.verb}…`));
}

function show({ symbols, total, revision }, wanted) {
  shownRevision = revision;
  return [
    table(COLUMNS, symbols, [], wanted ? "No ticker has that in it." : "None."),
    !wanted &&
      total > symbols.length &&
      note(`These are ${whole(symbols.length)} of ${whole(total)}. Find any other by its ticker.`),
  ];
}

class SymbolTable extends Component {
  state = { wanted: "" };

  render(props, { wanted }) {
    const path = `/api/symbols?${new URLSearchParams({ limit: 200, find: wanted })}`;
    const onInput = ({ target }) => this.setState({ wanted: target.value.trim() });
    const words = "Find tickers";
    return [
      h("input", { type: "search", "aria-label": words, placeholder: words, onInput }),
      h(Live, { key: path, path, show: (answer) => show(answer, wanted) }),
    ];
  }
}

export const symbolTable = () => h(SymbolTable);
