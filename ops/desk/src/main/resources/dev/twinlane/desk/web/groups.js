// The limits over groups of strategies, and how much of each is used.
import { h } from "./preact.js";
import { read } from "./api.js";
import { Live, count, table, text } from "./listing.js";
import { field, flattenGroup, number, WHOLE } from "./manual.js";
import { actionButton, badge, line, note, panel } from "./parts.js";

const COLUMNS = [
  text("Group", "group"),
  count("Strategies", "strategies"),
  text("Limit", "limit"),
  count("Used", "used"),
  count("At most", "max"),
  {
    title: "Share used",
    key: "fraction",
    format: (value) => h("meter", { value, high: 0.9, "aria-label": "Share used" }),
  },
  { title: "State", key: "state", format: (state) => badge(tone(state), state) },
];

const tone = (state) => ({ "in force": "good", stopped: "stopped" })[state] ?? "warning";
const isCalm = (row) => Number(tone(row.state) === "good");

/** `seen` is that of the answer which showed the stop, so no later stop is ended. */
const resume = (group, seen) => ({
  title: `Resume group ${group}`,
  verb: "Resume",
  effect: "Its strategies may open positions at once. Today it may lose as much again.",
  path: "/api/resume-group",
  body: () => ({ group, seen }),
  outcome: (answer) => line("good", answer.message),
});

const LIMITS = { maxGross: "Gross value", maxNet: "Net value", maxDayLoss: "Day's loss" };
const tickers = (form, name) => form.get(name).split(/[\s,]+/).filter(Boolean);

/** `seen` and `revision` came with the group as `shown`, so no later change is undone. */
const change = (name, shown, seen, revision) => ({
  title: `Change group ${name}`,
  verb: "Change",
  effect: "What you leave empty stays. Orders that rest in a restricted symbol are cancelled.",
  fields: () => [
    Object.entries(LIMITS).map(([key, label]) => field(`${label} at most`, key, WHOLE)),
    field("Symbols to restrict", "restricted"),
    field("Symbols to allow again", "unrestricted"),
  ],
  path: "/api/set-group",
  body: (form) => {
    const given = Object.keys(LIMITS).filter((key) => form.get(key));
    const limits = Object.fromEntries(given.map((key) => [key, number(form, key)]));
    const group = { name, ...limits, restricted: tickers(form, "restricted") };
    return { group, unrestricted: tickers(form, "unrestricted"), seen };
  },
  // The cluster counts a change of any group against `seen`. One change that left this group as it
  // was is another's. Two may have changed it and put it back.
  renew: async (body) => {
    const now = await read("/api/groups");
    const same = now.groups.some((group) => JSON.stringify(group) === JSON.stringify(shown));
    return same && now.revision <= revision + 1 ? { ...body, seen: now.seen } : body;
  },
  changes: "/api/groups",
  outcome: ({ message }) => line(message.includes("INCOMPLETE") ? "bad" : "good", message),
});

function show({ limits, groups, stopped, notes, seen, revision, gaps }, confirm) {
  // What needs a look comes first, since a long table is cut short.
  const rows = limits
    .map((row) => ({ ...row, fraction: row.used / row.max }))
    .sort((one, other) => isCalm(one) - isCalm(other));
  const stop = (group) =>
    h(
      "div",
      { class: "heading" },
      badge("bad", `${group} has reached its limit on the day's loss, and only closes positions.`),
      actionButton(confirm, resume(group, seen), "Resume…"),
    );
  return [
    stopped.map(stop),
    table(COLUMNS, rows, gaps, "No group limits a value, a position or a loss."),
    h(
      "div",
      { class: "controls" },
      groups.map(({ name }, i) => [
        actionButton(confirm, change(name, groups[i], seen, revision), `Change ${name}…`),
        actionButton(confirm, flattenGroup(name), `Flatten ${name}…`),
      ]),
    ),
    h("div", { class: "rows", tabIndex: 0 }, notes.map((words) => note(words))),
  ];
}

export const groups = (board, confirm) =>
  board.hasGroups &&
  panel("groups", "Groups", null, h(Live, { path: "/api/groups", show: (answer) => show(answer, confirm) }));
