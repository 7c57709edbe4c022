// A blocker, wherever it is shown: what stands in the way, and what to do.

import { h } from './dom.js';
import { count, words } from './words.js';

const KEYS_SHOWN = 20;

/** One item for each code, because 300 routers can each bring a blocker. */
export function blockerList(blockers) {
  const groups = Map.groupBy(distinct(blockers), (blocker) => blocker.code);
  return h('ul', { class: 'blockers' }, [...groups.values()].map(item));
}

const distinct = (blockers) => new Map(blockers.map((blocker) => [blocker.code + blocker.message, blocker])).values();

function item([first, ...more]) {
  return h('li', { 'data-code': first.code },
    h('strong', {}, words(first.code)), ' · ', first.message,
    keys(first.keys),
    more.length > 0 && h('details', {},
      h('summary', { class: 'muted' }, `and ${count(more.length)} more`),
      more.map((other) => h('div', {}, other.message, keys(other.keys)))),
    first.next && h('div', { class: 'next' }, first.next));
}

const keys = (all) =>
  all.length > 0 && h('div', { class: 'keys' },
    all.slice(0, KEYS_SHOWN).map((key) => h('code', {}, key)),
    all.length > KEYS_SHOWN && h('span', { class: 'muted' }, 'and more'));
