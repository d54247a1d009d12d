// Alerts, and the timeline of elections, grants and pauses.
import { Component, h } from "./preact.js";
import { duration, plain, preciseClock } from "./format.js";
import { badge, note, panel } from "./parts.js";

const SEVERITY_TONES = { critical: "bad", warning: "warning", info: "info" };
const EVENT_TONES = {
  pause: "bad",
  alarm: "bad",
  alert: "warning",
  recall: "warning",
  resume: "good",
  cleared: "good",
};

/** A list that scrolls, which the keyboard must be able to reach. */
const list = (label, items) => h("ol", { class: "list", tabIndex: 0, "aria-label": label }, items);

function alert({ name, severity, subject, text, sinceMs, advice }, nowMs) {
  const age = `${severity}, for ${duration(Math.max(1000, nowMs - sinceMs))}`;
  return h(
    "li",
    null,
    h(
      "div",
      { class: "heading" },
      badge(SEVERITY_TONES[severity], name),
      h("span", { class: "soft" }, age),
    ),
    h("p", { title: advice }, h("b", null, subject), subject && ": ", plain(text)),
  );
}

export function alertList(answer, nowMs) {
  let content = note(badge("unknown", "The desk gives no alerts, so there may be some."));
  if (answer?.alerts.length === 0) content = note(badge("good", "None"));
  if (answer?.alerts.length > 0)
    content = list(
      "Alerts",
      answer.alerts.map((one) => alert(one, nowMs)),
    );
  return panel(
    "alerts",
    answer?.alerts.length ? `Alerts (${answer.alerts.length})` : "Alerts",
    null,
    content,
  );
}

function event({ id, timeMs, source, kind, text }) {
  return h(
    "li",
    { key: id, class: "event" },
    h("time", { class: "soft", dateTime: new Date(timeMs).toISOString() }, preciseClock(timeMs)),
    badge(EVENT_TONES[kind] ?? "info", kind),
    h("span", { class: "soft" }, source, ": "),
    plain(text),
  );
}

export const eventList = (label, events) =>
  events.length ? list(label, events.map(event).reverse()) : note("None.");

/** Alerts come and go in numbers that would bury a failover, so they are shown only on request. */
export class Timeline extends Component {
  render({ answer }, { withAlerts }) {
    const shown = ({ kind }) => withAlerts || (kind !== "alert" && kind !== "cleared");
    const onChange = (change) => this.setState({ withAlerts: change.target.checked });
    const choice = h("label", null, h("input", { type: "checkbox", onChange }), " with alerts");
    const content = answer
      ? eventList("Timeline", answer.events.filter(shown))
      : note("The desk gives no events.");
    return panel("timeline", "Timeline, newest first", choice, content);
  }
}
