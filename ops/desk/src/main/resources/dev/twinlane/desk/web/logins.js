// The logins at each FIX venue. A cluster that has none shows nothing.
import { count, table, text } from "./listing.js";
import { panel } from "./parts.js";

const COLUMNS = [
  text("Venue", "venue"),
  text("Login", "name"),
  text("For", "use"),
  text("Stage", "stage"),
  text("Holder", "holder"),
  count("Unanswered", "unanswered"),
  text("Problem", "problem"),
];

export const logins = (board) =>
  board.logins.length > 0 && panel("logins", "Logins", null, table(COLUMNS, board.logins));
