// Numbers and times as text.

export const NONE = "–";

const WHOLE = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const SIGNED = new Intl.NumberFormat("en-US", {
  maximumFractionDigits: 0,
  signDisplay: "exceptZero",
});
const PROFIT = new Intl.NumberFormat("en-US", {
  minimumFractionDigits: 2,
  maximumFractionDigits: 2,
  signDisplay: "exceptZero",
});
const SHORT = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });
const CLOCK = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium", timeZone: "UTC" });

const orNone = (format) => (value) => (value == null ? NONE : format(value));

export const whole = orNone(WHOLE.format);
export const signed = orNone(SIGNED.format);
export const profit = orNone(PROFIT.format);
export const short = orNone(SHORT.format);
export const clock = orNone(CLOCK.format);

/** Times are in UTC, as the commands give them. One of another day has its date. */
export function preciseClock(ms) {
  const [date, time] = new Date(ms).toISOString().split(/[TZ]/);
  return `${new Date().toISOString().startsWith(date) ? "" : `${date} `}${time} UTC`;
}

/** Spells MAX_NOTIONAL or refused-as-late in words. */
export const words = (constant) => constant.toLowerCase().replaceAll(/[_-]/g, " ");
export const capital = (word) => word.charAt(0).toUpperCase() + word.slice(1);
export const counted = (count, one, many = `${one}s`) =>
  `${whole(count)} ${count === 1 ? one : many}`;

export const duration = orNone((ms) => {
  if (ms < 10) return `${ms.toFixed(1)} ms`;
  if (ms < 1000) return `${ms.toFixed(0)} ms`;
  if (ms < 120_000) return `${(ms / 1000).toFixed(ms < 10_000 ? 1 : 0)} s`;
  return ms < 7_200_000 ? `${(ms / 60_000).toFixed(0)} min` : `${whole(ms / 3_600_000)} h`;
});

/** Counts the strategies that share each value of a key. */
export function tally(strategies, key) {
  const counts = new Map();
  strategies.forEach((strategy) => counts.set(strategy[key], (counts.get(strategy[key]) ?? 0) + 1));
  return counts;
}

const JAVA_FAILURE = /\b(?:[a-z]\w*\.)*(?:[\w$]+\$)?([A-Z]\w*?)(?:Exception|Error)\b/g;

/** Where a halt's reason begins. From there on the words are an operator's own. */
const TYPED = /\bby [^:]{1,64}: /;

const inWords = (text) =>
  text.replace(
    JAVA_FAILURE,
    (all, kind) => `an error (${kind.replace(/(?<=[a-z])(?=[A-Z])/g, " ").toLowerCase()})`,
  );

/** Puts the name of a Java exception into words: "an error (illegal state)". */
export function plain(text) {
  const end = text.match(TYPED)?.index ?? text.length;
  return inWords(text.slice(0, end)) + text.slice(end);
}
