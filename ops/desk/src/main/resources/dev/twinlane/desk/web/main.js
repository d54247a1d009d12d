// The page: it follows the desk's routes, says how fresh they are, and lays out the panels.
import { h, render } from "./preact.js";
import { Feed, Refusal } from "./api.js";
import {
  endReduceOnly,
  halt,
  haltAtOtherDesk,
  lift,
  linkedHalt,
  reduceOnly,
  signOut,
  under,
} from "./actions.js";
import { Cancelled } from "./cancelled.js";
import { charts } from "./charts.js";
import { Confirmation } from "./confirmation.js";
import { exposureDetails, fillDetails, strategyDetails, symbolDetails } from "./details.js";
import { duration, plain, preciseClock } from "./format.js";
import { groups } from "./groups.js";
import { Timeline, alertList } from "./lists.js";
import { logins } from "./logins.js";
import { linkedRepeat, repeatOf } from "./manual.js";
import { Shadows } from "./shadows.js";
import { Signals } from "./signals.js";
import { actionButton, badge, otherDesks } from "./parts.js";
import { lanes, sites } from "./sites.js";
import { StrategyTable } from "./strategies.js";
import { summary } from "./summary.js";
import { Wish } from "./wishes.js";

/** A desk looks once a second, and waits a while for nodes that are silent. */
const STALE_MS = 6000;

const feeds = {
  board: new Feed("/api/board", draw),
  alerts: new Feed("/api/alerts", draw),
  events: new Feed("/api/events?limit=100", draw),
  latency: new Feed("/api/latency?seconds=300", draw),
};
const EXPOSURE = "exposure";
const FILLS = "fills";
const SYMBOLS = "symbols";

Wish.receive(location.hash);

/** The action that awaits confirmation. A link from the other desk may bring one. */
let pending = linkedHalt(location.hash) ?? linkedRepeat(location.hash);
history.replaceState(null, "", location.origin);

/** The view that is open over the page: a strategy's number, EXPOSURE, FILLS, SYMBOLS or null. */
let opened = null;

/** The actions whose answers came after their dialogs were closed. */
const late = [];

/** Counts the dialogs, so that none takes over the state of the one before. */
let dialogs = 0;

function setPending(action) {
  pending = action ?? late.shift() ?? null;
  dialogs++;
  draw();
}

const RISK_PATHS = [
  "/api/halt",
  "/api/pause",
  "/api/set-group",
  "/api/resume-group",
  "/api/cancel",
  "/api/flatten",
  "/api/uploads/reconcile",
];
const CONFIRM_BY_ROLE = {
  operator: setPending,
  risk: Object.assign((action) => setPending(action), { paths: RISK_PATHS }),
};

function open(view) {
  opened = view;
  draw();
}

/** Returns why the page cannot be trusted now, or null. */
function trouble(ageMs) {
  const { failure, value } = feeds.board;
  const desk = value?.desk ?? "The desk";
  if (failure?.status === 401) return "Your sign-in has ended. Reload to sign in again.";
  if (failure instanceof Refusal)
    return `${desk} cannot give the cluster's state: ${plain(failure.message)}.`;
  if (failure) return `${desk} does not answer.`;
  return value && ageMs > STALE_MS ? `${desk} has no recent view of the cluster.` : null;
}

/** Returns a feed's value, or null if it has fallen behind the rest of the page. */
function current(feed) {
  return feed.ageMs - feeds.board.ageMs > STALE_MS ? null : feed.value;
}

/** Lists what may have been done and has no dialog open, so that nobody enters it a second time. */
function unsettled(confirm) {
  const actions = pending ? [] : Wish.unsettled().map(repeatOf).filter(Boolean);
  return actions.map((action) =>
    h(
      "p",
      { class: "unsettled", role: "alert" },
      badge(
        "warning",
        `${action.title}: the try at ${preciseClock(action.wish.sinceMs)} may have been done.`,
      ),
      actionButton(confirm, action, "Settle…", { "aria-label": `Settle: ${action.title}` }),
    ),
  );
}

function header(board, ageMs, problem, confirm) {
  const any = (restraint) => board && under(restraint, null, board).length > 0;
  const freshness = problem ? badge("bad", "Not live") : badge("good", "Live");
  const silent = problem ? [] : (board?.silentDesks ?? []);
  return h(
    "header",
    null,
    h(
      "div",
      { class: "bar" },
      h("h1", null, "Twinlane"),
      h("span", { id: "freshness" }, board ? freshness : badge("unknown", "Connecting")),
      board && h("span", { class: "soft" }, `${board.desk}, ${(ageMs / 1000).toFixed(1)} s old`),
      h(
        "span",
        { id: "other-desk" },
        silent.length ? badge("bad", `${silent.join(", ")} is silent`) : otherDesks(board),
      ),
      h("span", { id: "user", class: "soft" }, board && `${board.user}, ${board.role}`),
      board && actionButton(setPending, signOut, "Sign out…", { class: "plain" }),
      board && h("button", { class: "view", onClick: () => open(EXPOSURE) }, "Exposure"),
      board && h("button", { class: "view", onClick: () => open(FILLS) }, "Fills"),
      board && h("button", { class: "view", onClick: () => open(SYMBOLS) }, "Symbols"),
      actionButton(confirm, reduceOnly(null), "Reduce only…"),
      any("reduce-only") && actionButton(confirm, endReduceOnly(null, board), "End reduce-only…"),
      (any("halted") || board?.idleHalts.length > 0) &&
        actionButton(confirm, lift(null, board), "Lift all halts…"),
    ),
    // It has a column of its own, so that no other button can move it.
    actionButton(confirm, halt(null), "Halt all…", { id: "halt-all", class: "danger" }),
    problem &&
      h(
        "div",
        { id: "stale" },
        h("strong", { role: "alert" }, problem),
        board &&
          h("span", null, `What you see is ${duration(ageMs)} old. Trading may be going on.`),
        otherDesks(board),
        confirm && haltAtOtherDesk(board),
      ),
    unsettled(confirm),
  );
}

function details(board, problem, confirm) {
  if (opened === FILLS) return fillDetails(problem, () => open(null));
  if (opened === SYMBOLS) return symbolDetails(problem, confirm, () => open(null));
  if (opened === EXPOSURE) return exposureDetails(problem, confirm, () => open(null));
  const strategy = board.strategies.find(({ number }) => number === opened);
  return strategy && strategyDetails(strategy, board, problem, confirm, () => open(null));
}

function panels(board, stale, confirm) {
  const alerts = current(feeds.alerts);
  const points = current(feeds.latency)?.points;
  return h(
    "main",
    { class: stale ? "stale" : "" },
    summary(board, points, stale),
    h(Cancelled, { board, confirm }),
    groups(board, confirm),
    logins(board),
    h(Signals, { path: "/api/signals" }),
    h(Shadows, { path: "/api/shadows" }),
    h(
      "div",
      { class: "columns" },
      h("div", null, sites(board, confirm), lanes(board)),
      charts(points),
      h(
        "div",
        null,
        alertList(alerts, board.timeMs),
        h(Timeline, { answer: current(feeds.events) }),
      ),
    ),
    h(StrategyTable, { board, confirm, open }),
  );
}

/** Strategies come as arrays, which keeps the answer small. They are given their keys once. */
function withKeys(board) {
  const keyed = (row) => Object.fromEntries(board.columns.map((key, i) => [key, row[i]]));
  if (board) board.strategies ??= board.rows.map(keyed);
  return board;
}

function drawPage() {
  const board = withKeys(feeds.board.value);
  const ageMs = feeds.board.ageMs + (board?.ageMs ?? 0);
  const problem = trouble(ageMs);
  const confirm = CONFIRM_BY_ROLE[board?.role] ?? null;
  document.title = `${problem ? "NOT LIVE · " : ""}Twinlane${board ? ` · ${board.desk}` : ""}`;
  render(
    [
      header(board, ageMs, problem, confirm),
      board && panels(board, problem !== null, confirm),
      board && details(board, problem, confirm),
      board &&
        pending &&
        h(Confirmation, {
          key: dialogs,
          action: pending,
          board,
          feed: feeds.board,
          silent: feeds.board.silent,
          onClose: () => setPending(null),
          onLate: (action) => (pending ? late.push(action) : setPending(action)),
        }),
    ],
    document.getElementById("page"),
  );
}

/** A page that cannot be drawn must not go on looking live. */
function draw() {
  const warning = document.getElementById("broken");
  try {
    drawPage();
    warning.hidden = true;
  } catch (bug) {
    warning.hidden = false;
    reportError(bug);
  }
}

setInterval(draw, 1000);
document.addEventListener("visibilitychange", draw);
draw();
