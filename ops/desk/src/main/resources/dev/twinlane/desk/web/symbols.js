// The instruments, and the actions that list and change them.
import { h } from "./preact.js";
import { whole } from "./format.js";
import { Live, count, price, table, text } from "./listing.js";
import { field } from "./manual.js";
import { actionButton, line, note } from "./parts.js";

const DECIMAL = { inputmode: "decimal", pattern: "\\d+(\\.\\d{1,9})?" };
const WHOLE = { inputmode: "numeric", pattern: "\\d{1,9}" };
const number = (form, name) => (form.get(name) ? Number(form.get(name)) : undefined);

const action = (verb, path, effect, fields, body) => ({
  title: `${verb} a symbol`,
  verb,
  effect,
  fields: () => [field("Symbol", "symbol", { required: true }), fields()],
  path: `/api/symbol/${path}`,
  body: (form) => ({ symbol: form.get("symbol"), ...body(form) }),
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

export const symbolButtons = (confirm) =>
  ACTIONS.map((one) => actionButton(confirm, one, `${one.verb}…`));

export const symbolTable = () =>
  h(Live, {
    path: "/api/symbols?limit=200",
    show: ({ symbols, total }) => [
      table(COLUMNS, symbols, [], "None."),
      total > symbols.length && note(`twinlane symbols lists all ${whole(total)}.`),
    ],
  });
