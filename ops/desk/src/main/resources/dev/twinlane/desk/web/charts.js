// The last five minutes of latency, and of orders from each site.
import { Component, createRef, h } from "./preact.js";
import UPlot from "./uplot.js";
import { clock, duration, whole } from "./format.js";
import { note, panel } from "./parts.js";

const HEIGHT = 140;
const DASHES = { dotted: [2, 3], dashed: [6, 3] };
const ms = (us) => (us == null ? null : Math.max(us, 1) / 1000);

const LATENCY = {
  label: "Tick to order",
  scale: { distr: 3 },
  format: duration,
  tick: (value) => (value >= 1000 ? `${value / 1000} s` : `${value} ms`),
  lines: [
    { label: "p50", colour: "--good", read: (point) => ms(point.p50Us) },
    { label: "p99", colour: "--ink", width: 2, read: (point) => ms(point.p99Us) },
    { label: "max", colour: "--warning", style: "dotted", read: (point) => ms(point.maxUs) },
  ],
};

const ORDERS = {
  label: "Orders a second",
  scale: { range: (plot, least, most) => [0, Math.max(10, 1.1 * most)] },
  format: whole,
  tick: whole,
  lines: [
    { label: "North", colour: "--north", width: 2, read: (point) => point.northOrders },
    {
      label: "South",
      colour: "--south",
      width: 2,
      style: "dashed",
      read: (point) => point.southOrders,
    },
    {
      label: "unsent",
      colour: "--bad",
      style: "dotted",
      read: (point) => point.cancelledUnsent,
    },
  ],
};

const colour = (name) => () => getComputedStyle(document.documentElement).getPropertyValue(name);

/** With the pointer off the chart, the legend shows the latest point. */
const legend = (format) => (plot, value, series, index) =>
  format(index == null ? plot.data[series].at(-1) : value);

/** A log scale has ten splits for each one that gets a label. */
const labelled = (plot, splits, axis, space, step) =>
  plot.axes[axis].filter(plot, splits, axis, space, step);

function options({ scale, format, tick, lines }) {
  const rule = { stroke: colour("--faint"), width: 1 };
  const axis = {
    stroke: colour("--soft"),
    grid: rule,
    ticks: { show: false },
    font: "11px sans-serif",
  };
  const labels = (text) => (plot, splits) =>
    splits.map((split) => (split === null ? "" : text(split)));
  return {
    width: 0,
    height: HEIGHT,
    ms: 1,
    padding: [8, 24, 0, 0],
    scales: { y: scale },
    legend: { markers: { dash: (plot, i) => lines[i - 1]?.style ?? "solid" } },
    cursor: { y: false, drag: { x: false }, sync: { key: "charts" } },
    axes: [
      { ...axis, size: 22, space: 80, values: labels(clock) },
      { ...axis, grid: { ...rule, filter: labelled }, size: 54, space: 22, values: labels(tick) },
    ],
    series: [
      { value: legend(clock) },
      ...lines.map((line) => ({
        ...line,
        dash: DASHES[line.style],
        stroke: colour(line.colour),
        points: { show: false },
        value: legend(format),
      })),
    ],
  };
}

class Chart extends Component {
  #box = createRef();

  componentDidMount() {
    this.plot = new UPlot(options(this.props.kind), this.#data(), this.#box.current);
    this.sizes = new ResizeObserver(([box]) =>
      this.plot.setSize({ width: box.contentRect.width, height: HEIGHT }),
    );
    this.sizes.observe(this.#box.current);
  }

  componentDidUpdate(before) {
    if (before.points !== this.props.points) this.plot.setData(this.#data());
  }

  componentWillUnmount() {
    this.sizes.disconnect();
    this.plot.destroy();
  }

  #data() {
    const { kind, points } = this.props;
    return [
      points.map((point) => point.timeMs),
      ...kind.lines.map((line) => points.map(line.read)),
    ];
  }

  render({ kind }) {
    return h("figure", null, h("figcaption", null, kind.label), h("div", { ref: this.#box }));
  }
}

export function charts(points) {
  const content = points?.length
    ? [LATENCY, ORDERS].map((kind) => h(Chart, { kind, points }))
    : note(points ? "Nothing is measured yet." : "The desk gives no figures.");
  return panel("charts", "The last five minutes, in UTC", null, content);
}
