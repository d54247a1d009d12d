// The new jars that run beside live strategies. A desk that has heard of none shows nothing.
import { Live, count, money, table, text, time } from "./listing.js";
import { panel } from "./parts.js";

const COLUMNS = [
  text("Strategy", "strategy"),
  text("New jar", "jar"),
  text("State", "state"),
  time("Compared up to", "time"),
  count("Same", "same"),
  count("Only live", "onlyLive"),
  count("Only new", "onlyNew"),
  money("Live P&L", "livePnl"),
  money("New P&L", "newPnl"),
  text("First difference", "firstDifference"),
];

const show = ({ shadows, gaps }) => table(COLUMNS, shadows, gaps, "No shadow has reported.");

export class Shadows extends Live {
  render() {
    this.used ||= this.feed.value?.shadows.length > 0;
    return this.used && panel("shadows", "Shadows", null, super.render({ show }));
  }
}
