// The logins at each FIX venue. A cluster that has none shows nothing.
import { count, table, text } from "./listing.js";
import { badge, line, panel } from "./parts.js";

const TONES = { open: "good", idle: "info" };

const COLUMNS = [
  text("Venue", "venue"),
  text("Login", "name"),
  text("For", "use"),
  { title: "Stage", key: "stage", format: (stage) => badge(TONES[stage] ?? "bad", stage) },
  text("Holder", "holder"),
  count("Unanswered", "unanswered"),
  text("Problem", "problem"),
];

export const logins = (board) =>
  board.hasGateway &&
  panel(
    "logins",
    "Logins",
    null,
    board.logins.length > 0
      ? table(COLUMNS, board.logins)
      : line("unknown", "The gateway has no leader in reach, so its logins are not known."),
  );
