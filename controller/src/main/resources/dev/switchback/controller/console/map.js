// The map: for each shard a cell for each slice, coloured by its authority, over a bar of the shard's own progress.

import { h, legend, panel } from './dom.js';
import { outages } from './standing.js';
import { percentSoFar, words } from './words.js';

const MOST_ROOMY = 8;
const LEGEND = [
  ['slice old', 'old layout serves'],
  ['slice to_new', 'handing over'],
  ['slice new', 'new layout serves'],
  ['bar backfill', 'copying'],
  ['bar verify', 'verifying'],
  ['bar verified', 'verified'],
  ['mark', 'faulty or held up'],
];

export function drawMap({ shards }) {
  panel('map', shards.length, (length) => [
    h('div', { class: `shards ${length > MOST_ROOMY ? 'dense' : 'roomy'}` }, shards.map((_, at) => h('div', { id: `shard-${at}` }))),
    legend(LEGEND),
  ]);
  shards.forEach((shard, at) => panel(`shard-${at}`, summary(shard), tile));
}

function summary(shard) {
  const { name, agent, phase, slices, figures, waiting, faults } = shard;
  const stopped = outages(shard).length > 0;
  const done = { backfill: figures?.copied_records, verify: figures?.verified_records }[phase];
  const percent = phase === 'verified' ? 100 : percentSoFar(done ?? 0, figures?.total_records ?? 0);
  const reasons = [...faults, ...waiting];
  const trouble = reasons.find((reason) => reason.code !== 'slowed');
  return {
    name,
    phase,
    slices,
    percent: stopped ? 0 : percent,
    stopped,
    troubled: Boolean(trouble),
    line: trouble ? words(trouble.code) : words(phase) + (done === undefined ? '' : ` ${percent}%`),
    tip: [
      `${name}: ${words(phase)}, on ${agent ?? 'no agent'}`,
      ...reasons.map((reason) => `${words(reason.code)}: ${reason.message}`),
    ].join('\n'),
  };
}

function tile({ name, phase, slices, percent, stopped, troubled, line, tip }) {
  const bar = h('i', { class: `bar ${phase}` });
  bar.style.width = `${percent}%`;
  return h('div', { class: `shard${troubled ? ' troubled' : ''}${stopped ? ' stopped' : ''}`, title: tip },
    h('div', { class: 'label' }, h('b', {}, name), h('span', {}, line)),
    slices.length > 0 && h('div', { class: 'slices', role: 'img', 'aria-label': `${slices.filter((each) => each === 'new').length} of ${slices.length} cut over` },
      slices.map((authority) => h('i', { class: `slice ${authority}` }))),
    h('div', { class: 'track' }, bar));
}
