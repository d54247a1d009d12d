// The tiles at the top: what trades where, whether a site can be lost, latency, profit.
import { h } from "./preact.js";
import { NONE, capital, counted, duration, plain, profit, short, tally, whole } from "./format.js";
import { badge, note, otherDesks } from "./parts.js";
import { mayLiveUnseen, silent } from "./sites.js";

const RECENT_POINTS = 10;

function tile(id, tone, title, figure, ...details) {
  const heading = h("h2", null, title);
  return h(
    "section",
    { id, class: `tile ${tone}` },
    heading,
    h("p", { class: "figure" }, figure),
    ...details,
  );
}

function trading(board, stale) {
  const live = board.strategies.filter((strategy) => strategy.state !== "retired");
  const active = live.filter(
    ({ state, lane }) =>
      state === "trading" || (state === "reduce-only" && board.lanes[lane].marketOpen),
  );
  const bySite = tally(active, "emitter");
  const shares = board.sites.map(({ name }) => [name, bySite.get(name) ?? 0]);
  const idle = [...tally(live, "state")].filter(([state]) => state !== "trading");
  const unseen = board.lanes.filter((lane) => lane.cutOff).length;
  const exposed = active.filter((strategy) => !strategy.standbyReady).length;
  const denied = active.filter((strategy) => strategy.denied).length;
  const awaitsNew = board.idleHalts.length > 0;
  let tone = idle.length || exposed || denied || awaitsNew ? "warning" : "good";
  const night = live.length > 0 && board.lanes.every((lane) => lane.leader && !lane.marketOpen);
  if (active.length === 0 && !night) tone = "bad";
  const closed = live.length > 0 && live.every((strategy) => strategy.state === "closed");
  if (closed && !awaitsNew) tone = "info";
  if (stale || unseen) tone = "unknown";
  const segments = [...shares, ["idle", live.length - active.length]].filter(
    ([, count]) => count > 0,
  );
  const words = [
    ...shares.map(([site, count]) => `${whole(count)} from ${capital(site)}`),
    ...idle.map(([state, count]) => `${whole(count)} ${state}`),
    ...(exposed ? [`${whole(exposed)} without a standby`] : []),
    ...(denied ? [`${whole(denied)} with orders denied`] : []),
  ];
  return tile(
    "trading",
    tone,
    "Trading",
    badge(tone, unseen ? "Unknown" : `${whole(active.length)} of ${whole(live.length)}`),
    h(
      "div",
      { class: "shares" },
      segments.map(([name, count]) => h("i", { class: name, style: { flexGrow: count } })),
    ),
    unseen > 0
      ? note("No leader is in reach. The nodes out of reach may be trading. ", otherDesks(board))
      : note(closed ? "The market is closed." : words.join(" · ")),
    awaitsNew && note(badge("warning", "A halt of all stands for new strategies")),
  );
}

function siteLoss({ name, nodes, obstacles, obstacleCount }, otherLost, board, stale) {
  const [id, title] = [`lose-${name}`, `Can ${capital(name)} be lost now?`];
  if (stale)
    return tile(id, "unknown", title, badge("unknown", "Unknown"), note("The page is not live."));
  if (board.sites.some(silent) && mayLiveUnseen(board)) {
    const why = "One site is out of this desk's reach, and may be trading. ";
    return tile(id, "unknown", title, badge("unknown", "Unknown"), note(why, otherDesks(board)));
  }
  if (!otherLost && silent({ nodes })) {
    return tile(
      id,
      "warning",
      title,
      badge("warning", "It is lost"),
      note(obstacleCount === 0 ? "The other site carries everything." : plain(obstacles[0])),
    );
  }
  if (obstacleCount === 0) {
    return tile(id, "good", title, badge("good", "Yes"), note("The other site can take over."));
  }
  const more = obstacleCount > 1 ? ` (and ${whole(obstacleCount - 1)} more)` : "";
  const why = h(
    "p",
    { class: "note", title: plain(obstacles.join("\n")) },
    otherLost ? "The other site is lost." : plain(obstacles[0]) + more,
  );
  return tile(id, "bad", title, badge("bad", "No"), why);
}

function latency(points) {
  const recent = (points ?? []).slice(-RECENT_POINTS);
  const last = recent.findLast((point) => point.p99Us !== null);
  const rate = recent.reduce((sum, point) => sum + point.orders, 0) / recent.length;
  const details = last && `p50 ${duration(last.p50Us / 1000)} · ${whole(rate)} orders/s`;
  const figure = last ? duration(last.p99Us / 1000) : NONE;
  return tile(
    "p99",
    "",
    "Tick to order, p99",
    figure,
    note(details ?? (points ? "No recent orders from ticks." : "The desk gives no figures.")),
  );
}

function pnl({ strategies, lanes, day }) {
  const valued = strategies.filter((strategy) => strategy.pnl !== null);
  const sum = (key) =>
    valued.length ? valued.reduce((total, strategy) => total + strategy[key], 0) : null;
  const missing = strategies.length - valued.length;
  const details = `Long ${short(sum("longValue"))} · short ${short(sum("shortValue"))}`;
  const gap =
    missing > 0 && badge("warning", `Without ${counted(missing, "strategy", "strategies")}`);
  const unpriced = strategies.reduce((total, strategy) => total + strategy.unpriced, 0);
  const about = unpriced > 0 ? "≈ " : "";
  return tile(
    "pnl",
    "",
    day ? `P&L, trading day ${day}` : "P&L today",
    about + profit(sum("dayPnl")),
    note(`Total ${about}${profit(sum("pnl"))}`),
    note(details),
    unpriced > 0 && note(badge("warning", `${counted(unpriced, "position")} with no live price`)),
    gap && note(gap),
    valued.some(({ reportsLate }) => reportsLate) &&
      note(badge("warning", "A venue's latest fills may be missing")),
    lanes.some((lane) => lane.cutOff) && note(badge("warning", "May be old")),
  );
}

export function summary(board, points, stale) {
  const losses = board.sites.map((site, i) =>
    siteLoss(site, silent(board.sites[1 - i]), board, stale),
  );
  return h(
    "div",
    { class: "tiles" },
    trading(board, stale),
    ...losses,
    latency(points),
    pnl(board),
  );
}
