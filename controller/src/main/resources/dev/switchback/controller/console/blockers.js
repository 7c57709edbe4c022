// A blocker, wherever it is shown: what stands in the way, and what to do.

import { h } from './dom.js';
import { count, words } from './words.js';

const KEYS_SHOWN = 20;

/** One item for each code, because 300 routers can each bring a blocker. */
export function blockerList(blockers) {
  const groups = Map.groupBy(blockers, (blocker) => blocker.code);
  return h('ul', { class: 'blockers' }, [...groups.values()].map(item));
}

function item([first, ...more]) {
  return h('li', { 'data-code': first.code },
    h('strong', {}, words(first.code)), ' · ', first.message,
    more.length > 0 && h('span', { class: 'muted' }, ` (and ${count(more.length)} more)`),
    keys(first.keys),
    first.next && h('div', { class: 'next' }, first.next));
}

const keys = (all) =>
  all.length > 0 && h('div', { class: 'keys' },
    all.slice(0, KEYS_SHOWN).map((key) => h('code', {}, key)),
    all.length > KEYS_SHOWN && h('span', { class: 'muted' }, 'and more'));
