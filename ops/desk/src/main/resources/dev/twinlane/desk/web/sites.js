// Where things run: the sites and their links as a diagram, each site's nodes, and the lanes.
import { h } from "./preact.js";
import { endMaintenance, handover, siteGone, takeBack } from "./actions.js";
import { NONE, capital, counted, plain, whole } from "./format.js";
import { actionButton, badge, panel } from "./parts.js";

const PLACES = { north: [62, 62], south: [358, 62], exchange: [210, 16], witness: [210, 108] };
const NODE_TONES = { up: "good", down: "bad", behind: "warning" };
const LINK_SIGNS = { up: "✓", down: "✕", unknown: "?" };

function link({ from, to, state }) {
  const [[x1, y1], [x2, y2]] = [PLACES[from], PLACES[to]];
  const [x, y] = [(x1 + x2) / 2, (y1 + y2) / 2];
  const label = `${from} to ${to}: ${state}`;
  return h(
    "g",
    { class: `link ${state}`, role: "img", "aria-label": label },
    h("title", null, label),
    h("line", { x1, y1, x2, y2 }),
    h("circle", { cx: x, cy: y, r: 9 }),
    h("text", { x, y }, LINK_SIGNS[state]),
  );
}

export const silent = ({ nodes }) => nodes.every((node) => node.state === "down");

/** Whether nodes that are silent here may be at work: they could lead a lane, or others hear them. */
export const mayLiveUnseen = ({ lanes, links }) =>
  lanes.some((lane) => lane.cutOff) ||
  links.some(({ from, to, state }) => from === "north" && to === "south" && state === "up");

function place(name, down, unsure) {
  const [x, y] = PLACES[name];
  return h(
    "g",
    { class: `place ${name} ${down ? "down" : ""}` },
    h("rect", { x: x - 52, y: y - 13, width: 104, height: 26, rx: 6 }),
    h("text", { x, y }, down ? `${unsure ? "?" : "✕"} ${capital(name)}` : capital(name)),
  );
}

function diagram(board) {
  const links = board.links.map(link);
  const unsure = mayLiveUnseen(board);
  return h(
    "svg",
    { viewBox: "0 0 420 124", role: "group", "aria-label": "Links" },
    links,
    board.sites.map((site) => place(site.name, silent(site), unsure)),
    place("exchange", false),
    place("witness", board.witness.state === "down", unsure),
  );
}

const inMaintenance = ({ name, maintenance }, board, confirm) =>
  maintenance && [
    badge("stopped", "in maintenance"),
    actionButton(confirm, endMaintenance(name, board), "End…"),
  ];

function node(one, wholeSite, board, confirm) {
  const { name, state, detail, handedOver } = one;
  const shortName = name.slice(name.indexOf(".") + 1);
  return h(
    "li",
    { key: name, title: `${name}: ${plain(detail)}` },
    badge(NODE_TONES[state], shortName),
    h("span", { class: "soft" }, state === "down" ? "unreachable" : plain(detail)),
    handedOver &&
      !wholeSite && [
        badge("stopped", "handed over"),
        actionButton(confirm, takeBack(name, board), "Undo…"),
      ],
    inMaintenance(one, board, confirm),
  );
}

function siteButton({ name, nodes, handedOver, gone, obstacles }, board, confirm) {
  if (gone) return badge("stopped", "declared gone");
  if (nodes.some((one) => one.name.includes(".log") && one.state === "down")) {
    return mayLiveUnseen(board)
      ? badge("unknown", "out of reach")
      : actionButton(confirm, siteGone(name, board), "Declare gone…");
  }
  return handedOver
    ? actionButton(confirm, takeBack(name, board), "Undo…")
    : actionButton(confirm, handover(name, plain(obstacles[0] ?? ""), board), "Hand over…");
}

function site(place, board, confirm) {
  const { name, nodes, handedOver } = place;
  return h(
    "div",
    { id: `site-${name}`, class: `site ${name}` },
    h(
      "div",
      { class: "heading" },
      h("h3", null, capital(name)),
      handedOver && badge("stopped", "handed over"),
      siteButton(place, board, confirm),
    ),
    h(
      "ul",
      null,
      nodes.map((one) => node(one, handedOver, board, confirm)),
    ),
  );
}

export function sites(board, confirm) {
  const both = h(
    "div",
    { class: "sites" },
    board.sites.map((one) => site(one, board, confirm)),
  );
  const witness = inMaintenance(board.witness, board, confirm);
  const aside = witness && h("span", null, "Witness ", witness);
  return panel("sites", "Sites and links", aside, diagram(board), both);
}

function lane({ lane, leader, term, position, strategies, halt }) {
  const led = leader ? badge("good", capital(leader)) : badge("bad", "none");
  return h(
    "tr",
    { key: lane },
    h("th", { scope: "row" }, lane),
    h("td", { title: halt }, halt ? badge("bad", "lane halted") : led),
    [term, position, strategies].map((value) =>
      h("td", { class: "number" }, value === null ? NONE : whole(value)),
    ),
  );
}

export function lanes(board) {
  const titles = ["Lane", "Leader", "Term", "Position", "Strategies"];
  const head = titles.map((title, i) =>
    h("th", { scope: "col", class: i > 1 ? "number" : "" }, title),
  );
  const table = h(
    "table",
    null,
    h("thead", null, h("tr", null, head)),
    h("tbody", null, board.lanes.map(lane)),
  );
  return panel("lanes", counted(board.lanes.length, "lane"), null, table);
}
