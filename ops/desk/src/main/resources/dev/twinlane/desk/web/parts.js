// Small pieces that every panel uses. Preact makes text nodes of strings, so none becomes markup.
import { h } from "./preact.js";
import { Wish } from "./wishes.js";

const SIGNS = { good: "✓", warning: "▲", bad: "✕", stopped: "■", unknown: "?", info: "•" };

/** A state, shown by a sign and by words as well as by colour. */
export function badge(tone, text) {
  const sign = h("span", { class: "sign", "aria-hidden": true }, SIGNS[tone]);
  return h("span", { class: `badge ${tone}` }, sign, text);
}

export function panel(id, title, aside, ...content) {
  return h(
    "section",
    { id, class: "panel", "aria-labelledby": `${id}-title` },
    h("div", { class: "heading" }, h("h2", { id: `${id}-title` }, title), aside),
    ...content,
  );
}

export const line = (tone, text) => h("p", null, badge(tone, text));
export const note = (...content) => h("p", { class: "note" }, ...content);

/**
 * A button that opens an action's confirmation. Viewers get no `confirm`, and so no button. One that
 * has `paths` gives buttons only for those.
 */
export function actionButton(confirm, action, text, attributes) {
  if (confirm?.paths?.includes(action.path) === false) return null;
  const onClick = () => confirm(action);
  return confirm && h("button", { "aria-label": action.title, ...attributes, onClick }, text);
}

/** It keeps the focus at the last page, which a button that is truly disabled would lose. */
export const pageButton = (text, disabled, turn) =>
  h("button", { "aria-disabled": disabled, onClick: () => disabled || turn() }, text);

/** Links to the other site's dashboard. Each takes along what may have been done. */
export function otherDesks(board, { verb = "Open", hash = "" } = {}) {
  return Object.entries(board?.desks ?? {})
    .filter(([name]) => name !== board.desk)
    .map(([name, url]) => h("a", { href: `${url}/${Wish.carry(hash)}` }, `${verb} ${name}`));
}
