// Each strategy's latest signal. A cluster that has had none shows nothing.
import { Live, count, table, text, time } from "./listing.js";
import { panel } from "./parts.js";

const COLUMNS = [
  text("Strategy", "strategy"),
  count("Signals", "signals"),
  time("Latest", "time"),
  text("Publisher", "publisher"),
  text("Source", "source"),
  text("Values", "values"),
];

const show = ({ signals, gaps }) => table(COLUMNS, signals, gaps, "No signal was sent.");

export class Signals extends Live {
  render() {
    this.used ||= this.feed.value?.signals.length > 0;
    return this.used && panel("signals", "Signals", null, super.render({ show }));
  }
}
