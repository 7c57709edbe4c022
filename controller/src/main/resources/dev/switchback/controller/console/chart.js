// The writes' p99 above the rate of the copy, on one axis of time, so that cause and effect line up.

import { h, legend, svg } from './dom.js';
import { clock, compact } from './words.js';

const LEFT = 58;
const RIGHT = 8;
const HEIGHT = 250;
const LATENCY = { top: 10, bottom: 130 };
const RATE = { top: 156, bottom: 226 };
const LEAST_SECONDS = 60;
/** One slow write must not flatten the lines around the target. */
const MOST_TARGETS_HIGH = 5;

export function chart([samples, target, width]) {
  if (samples.length < 2) return h('p', { class: 'muted' }, 'No samples yet.');
  const points = samples.map((sample) => ({
    second: sample.epoch_second,
    rate: sample.records_per_second,
    median: sample.median_p99_millis,
    worst: sample.worst_p99_millis,
  }));
  const end = points.at(-1).second;
  const seconds = Math.max(LEAST_SECONDS, end - points[0].second);
  const x = (second) => width - RIGHT - ((end - second) / seconds) * (width - LEFT - RIGHT);
  const highest = (field) => Math.max(...points.map((point) => point[field]));
  const slowest = Math.min(highest('worst'), target ? target * MOST_TARGETS_HIGH : Infinity);
  const latency = scale(LATENCY, Math.max(slowest, target * 1.2));
  const rate = scale(RATE, highest('rate'));
  const area = points.map((point) => `L${x(point.second)} ${rate.y(point.rate)}`).join('');
  return [
    svg('svg', { width, height: HEIGHT, role: 'img', 'aria-label': 'Write p99 and records a second, over time' },
      axis(latency, width, (value) => `${compact(value)} ms`),
      axis(rate, width, (value) => `${compact(value)}/s`),
      [0, 0.5, 1].map((part) => {
        const second = end - seconds * (1 - part);
        const anchor = ['start', 'middle', 'end'][part * 2];
        return svg('text', { x: x(second), y: HEIGHT - 6, 'text-anchor': anchor }, clock(second * 1000));
      }),
      svg('path', { class: 'rate', d: `M${x(points[0].second)} ${RATE.bottom}${area}V${RATE.bottom}Z` }),
      svg('path', { class: 'worst', d: line(points, 'worst', x, latency.y) }),
      svg('path', { class: 'median', d: line(points, 'median', x, latency.y) }),
      target > 0 && svg('path', { class: 'target', d: `M${LEFT} ${latency.y(target)}H${width - RIGHT}` })),
    legend([['key median', 'p99, median shard'], ['key worst', 'slowest shard'], ['key target', 'target'], ['key rate', 'records copied or verified']]),
  ];
}

function scale({ top, bottom }, highest) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(1, highest)));
  const limit = [1, 2, 3, 4, 6, 8, 10].find((step) => step * magnitude >= highest) * magnitude;
  return { limit, y: (value) => bottom - (Math.min(value, limit) / limit) * (bottom - top) };
}

const axis = ({ limit, y }, width, label) =>
  [0, limit / 2, limit].map((value) => [
    svg('path', { class: 'grid', d: `M${LEFT} ${y(value)}H${width - RIGHT}` }),
    svg('text', { x: LEFT - 6, y: y(value) + 4, 'text-anchor': 'end' }, label(value)),
  ]);

/** A p99 of 0 means that there were no writes, which is a gap and not a fast write. */
const line = (points, field, x, y) =>
  points.map((point, at) =>
    (point[field] > 0 ? `${points[at - 1]?.[field] > 0 ? 'L' : 'M'}${x(point.second)} ${y(point[field])}h0` : '')).join('');
