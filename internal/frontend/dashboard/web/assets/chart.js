// A line chart of the samples that the page has collected since it was opened.

import { createElement, createSvgElement } from "./dom.js";

const MIN_WINDOW_MS = 60000;
const MAX_WINDOW_MS = 300000;
const MAX_SERIES_COUNT = 6;
const MARGIN = { left: 46, right: 4, top: 16, bottom: 18 };

// Returns the smallest of 2, 4, 6, 8, 10, 20, ... that is at least value.
function roundUp(value) {
  const unit = 2 * 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return Math.max(1, Math.ceil(value / unit)) * unit;
}

export class Chart {
  #samples = [];
  #limit;
  #format;
  #emptyText;
  #svg;
  #legend = createElement("div", { class: "legend muted" });

  constructor(parent, { id, title, subtitle, format, emptyText = "" }) {
    this.#format = format;
    this.#emptyText = emptyText;
    this.#svg = createSvgElement("svg", { role: "img", "aria-label": `${title}: ${subtitle}` });
    const heading = createElement("h2", {}, title, " ", createElement("span", { class: "muted" }, subtitle));
    parent.append(createElement("section", { id, class: "card" }, heading, this.#svg, this.#legend));
    new ResizeObserver(() => this.#draw()).observe(this.#svg);
  }

  // values maps series names to numbers. A name that is absent leaves a gap in its line.
  // limit, if given, has a value and a label.
  addSample(time, values, limit) {
    this.#samples = [...this.#samples.filter((sample) => time - sample.time <= MAX_WINDOW_MS), { time, values }];
    this.#limit = limit ?? this.#limit;
    this.#draw();
  }

  // Returns the series with the highest peak and those with the highest latest values, in order of name.
  #selectSeries() {
    const peaks = new Map();
    for (const { values } of this.#samples) {
      for (const [name, value] of values) peaks.set(name, Math.max(value, peaks.get(name) ?? 0));
    }
    const getLatest = (name) => this.#samples.at(-1).values.get(name) ?? 0;
    const byPeak = [...peaks.keys()].sort((a, b) => peaks.get(b) - peaks.get(a));
    const names = [...byPeak.slice(0, 1), ...byPeak.slice(1).sort((a, b) => getLatest(b) - getLatest(a))].slice(0, MAX_SERIES_COUNT);
    return { peak: peaks.get(names[0]) ?? 0, names: names.sort(), omittedCount: peaks.size - names.length };
  }

  #draw() {
    if (this.#samples.length === 0) return;
    const { peak, names, omittedCount } = this.#selectSeries();
    const latest = this.#samples.at(-1);
    const duration = Math.max(MIN_WINDOW_MS, latest.time - this.#samples[0].time);
    const maximum = peak <= this.#limit?.value ? this.#limit.value : roundUp(peak);
    const right = this.#svg.clientWidth - MARGIN.right;
    const bottom = this.#svg.clientHeight - MARGIN.bottom;
    const plot = {
      right, bottom, maximum, duration,
      getX: (time) => right - ((latest.time - time) / duration) * (right - MARGIN.left),
      getY: (value) => bottom - (value / maximum) * (bottom - MARGIN.top),
    };
    this.#svg.replaceChildren(...this.#createAxes(plot), ...names.map((name, index) => this.#createSeries(plot, name, index)));
    const entries = names.map((name, index) =>
      createElement("span", { class: `series-${index}` }, `${name} ${latest.values.has(name) ? this.#format(latest.values.get(name)) : "–"}`));
    this.#legend.replaceChildren(...entries, names.length === 0 ? this.#emptyText : "", omittedCount > 0 ? `and ${omittedCount} more, none higher now` : "");
  }

  #createAxes({ right, bottom, maximum, duration, getY }) {
    const createLine = (value, className) => createSvgElement("line", { x1: MARGIN.left, x2: right, y1: getY(value), y2: getY(value), class: className });
    const createLabel = (x, y, anchor, text, className = "") => createSvgElement("text", { x, y, "text-anchor": anchor, class: className }, text);
    const elements = [0, maximum / 2, maximum].flatMap((value) =>
      [createLine(value, "grid"), createLabel(MARGIN.left - 6, getY(value) + 4, "end", this.#format(value))]);
    elements.push(createLabel(MARGIN.left, bottom + 15, "start", `${Math.round(duration / 1000)} s ago`), createLabel(right, bottom + 15, "end", "now"));
    if (this.#limit) {
      elements.push(createLine(this.#limit.value, "limit"), createLabel(right, getY(this.#limit.value) - 5, "end", this.#limit.label, "limit-label"));
    }
    return elements;
  }

  #createSeries({ bottom, getX, getY }, name, index) {
    const segments = [[]];
    for (const { time, values } of this.#samples) {
      if (values.has(name)) segments.at(-1).push([getX(time), getY(values.get(name))]);
      else if (segments.at(-1).length > 0) segments.push([]);
    }
    const shapes = segments.filter((points) => points.length > 0).flatMap((points) => [
      createSvgElement("polygon", { points: [[points[0][0], bottom], ...points, [points.at(-1)[0], bottom]].join(" ") }),
      createSvgElement("polyline", { points: points.join(" ") }),
    ]);
    return createSvgElement("g", { class: `series-${index}` }, ...shapes);
  }
}
