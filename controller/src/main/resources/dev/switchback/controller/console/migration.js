// One migration or index. It answers two questions first: whether to go on, and how to go back.

import { blockerList } from './blockers.js';
import { chart } from './chart.js';
import { byId, h, panel, pill, table } from './dom.js';
import { drawMap } from './map.js';
import { anchored, gateOf, hasEnded, headline, isBeingRebuilt, isIndexItself, outages, tone } from './standing.js';
import { compact, count, counted, groupInWords, moment, span, words } from './words.js';

const STEPS = ['Expand', 'Backfill', 'Verify', 'Cutover', 'Window', 'Approve', 'Contract'];
const STEP_OF_PHASE = { expand: 0, backfill: 1, verify: 2, verified: 3, cutover: 3, canary: 3, rollback: 3, contract: 6, contracted: 7 };
const VERDICTS = { open: ['good', 'open'], blocked: ['idle', 'not yet'], already_so: ['idle', 'nothing to do'] };

const codesOf = (blockers) => [...new Set(blockers.map((blocker) => blocker.code))];

export function drawMigration(seen) {
  const { detail } = seen;
  const { status } = detail;
  const attention = seen.attention[status.name] ?? [];
  const secondsLeft = status.window_ends_at && (Date.parse(status.window_ends_at) - Date.parse(seen.at)) / 1000;
  panel('title', [status.name, tone(status, attention), headline(status), status.dataset, seen.groups[status.dataset], status.epoch], title);
  panel('steps', stepStates(detail, secondsLeft), (states) => states.map((state, at) =>
    h('li', { class: state, 'aria-current': state === 'now' && 'step' }, STEPS[at])));
  panel('answers', [goOn(detail, attention, secondsLeft), goBack(detail)], (both) => both.map(answer));
  panel('figures', hasEnded(status) || isBeingRebuilt(status) ? [] : figures(status, secondsLeft), (all) => all.map(([label, value, note]) =>
    h('div', {}, h('dt', {}, label), h('dd', {}, value, h('small', {}, note)))));

  byId('working').hidden = detail.shards.length === 0;
  drawMap(detail);
  panel('chart', [seen.timeline, status.throttle.target_p99_millis, byId('chart').clientWidth], chart);
  panel('gates', [detail.gates, codesOf(status.blockers), codesOf(attention), rollbackWouldWait(detail), status.index?.migration], gates);
  const faultCodes = ['misfits', 'differences', ...codesOf(detail.shards.flatMap((shard) => shard.faults))];
  panel('faults', [status.name, status.blockers.filter((blocker) => faultCodes.includes(blocker.code))], faults);
  panel('routers', [status.routers, status.epoch, detail.lagging_routers], routers);
  byId('port').hidden = !seen.sessions;
  panel('sessions', seen.sessions?.groups ?? [], sessions);
}

const title = ([name, colour, line, dataset, group, epoch]) => [
  h('h1', {}, name, pill(colour, line)),
  h('p', { class: 'muted' }, `dataset ${dataset}${group ? `, ${groupInWords(group)}` : ''} · epoch ${epoch}`),
];

/** The window runs while verification and approval go on, so each of the last steps has a state of its own. */
function stepStates(detail, secondsLeft) {
  const { phase } = detail.status;
  if (phase === 'window') {
    const approved = gateOf(detail, 'approve')?.verdict === 'already_so';
    const run = secondsLeft !== null && secondsLeft <= 0;
    return ['done', 'done', 'done', 'done', run ? 'done' : 'now', approved ? 'done' : run ? 'now' : '', approved && run ? 'now' : ''];
  }
  const now = STEP_OF_PHASE[phase];
  return now === undefined || isIndexItself(detail.status) ? [] : STEPS.map((_, at) => (at < now ? 'done' : at === now ? 'now' : ''));
}

function goOn({ status, attention: fresh }, attention, secondsLeft) {
  const reply = (colour, text, more) => ({ question: 'Safe to go on?', colour, text, ...more });
  // A step forward is no answer to a "No", even where its gate is open.
  const remedy = /^switchback (cutover|approve|contract) [^-]/.test(status.next ?? '') ? null : status.next;
  if (attention.length > 0) return reply('bad', 'No. This needs you:', { blockers: attention, command: remedy });
  if (hasEnded(status)) return reply('idle', 'It has ended.');
  if (status.busy) return reply('busy', 'Work is under way, and needs no command.', { notes: status.waiting });
  if (fresh.length > 0) return reply('warn', 'Not now.', { blockers: fresh });
  if (status.next) return reply('good', 'Yes. It is waiting for you.', { command: status.next });
  if (status.blockers.length === 0) return reply('good', 'There is nothing to do.');
  return secondsLeft > 0
    ? reply('busy', 'Contract waits for the end of the window.')
    : reply('warn', 'Not yet.', { blockers: status.blockers });
}

function goBack(detail) {
  const { status } = detail;
  const reply = (colour, text, more) => ({ question: 'The way back', colour, text, notes: status.notes, ...more });
  const gate = gateOf(detail, 'rollback');
  if (status.phase.startsWith('contract')) return reply('idle', 'None: contract cannot be undone.');
  if (!gate && isBeingRebuilt(status)) {
    return reply('idle', `That is on the page of its migration, ${status.index.migration}.`, { command: `switchback status ${status.index.migration}` });
  }
  if (!gate && status.phase === 'rollback') {
    return status.blockers.length > 0
      ? reply('bad', 'The rollback waits for this:', { blockers: status.blockers, command: wayOut(status) })
      : reply('busy', 'It is being rolled back.', { notes: status.waiting });
  }
  if (!gate) return reply('idle', 'No migration is running, so there is nothing to undo.');
  if (gate.verdict === 'blocked') return reply('bad', 'Rollback would be refused:', { blockers: gate.blockers });
  const outage = detail.shards.flatMap(outages);
  if (rollbackWouldWait(detail) && (gate.verdict === 'open' || status.phase === 'rollback')) {
    // An agent that cannot reach a move's old server does not look at the new one.
    const both = status.when_down && outage.some(({ code }) => code === 'store_unreachable') ? ['It needs both stores. Bring back each one that is down.'] : [];
    return reply('bad', 'A rollback would wait for this:', { blockers: outage, command: wayOut(status), notes: [...both, ...status.notes] });
  }
  if (gate.verdict === 'open') {
    const after = outage.length === 0 ? ' Both stay written.' : '';
    return reply('good', `Roll back hands all traffic to the old layout.${after}`, { command: `switchback rollback ${status.name}` });
  }
  if (status.phase === 'rollback') return reply('busy', 'It is being rolled back.');
  if (outage.length > 0) {
    const onlyOtherStore = outage.every(({ code }) => code === 'mirror_unavailable' || code === 'suspended');
    const command = onlyOtherStore ? `switchback rollback --all --detach ${status.name}` : null;
    return reply('warn', 'Nothing is cut over. Removing all that it added would wait for this:', { blockers: outage, command });
  }
  if (status.phase === 'detached') {
    const unseen = 'Nothing looks at a detached store. If you know that it answers, leave out --detach to clear it too.';
    return reply('warn', 'Nothing is cut over. To end it without the detached store:', { command: `switchback rollback --all --detach ${status.name}`, notes: [unseen, ...status.notes] });
  }
  return reply('good', 'Nothing is cut over. To remove all that it added:', { command: `switchback rollback --all ${status.name}` });
}

/** The controllers take a rollback whatever is down, so its gate is open although it could not end. */
function rollbackWouldWait({ status, shards }) {
  const outage = shards.flatMap(outages);
  return outage.length > 0 && !onlyNewIndexIsOut(status, outage);
}

/** An index's rollback needs only the old layout, and its gate speaks for that. */
const onlyNewIndexIsOut = (status, outage) =>
  status.index?.layouts.every((layout, at) => layout.suspended === at > 0) && outage.every(({ code }) => code !== 'silent' && code !== 'store_unreachable');

const wayOut = ({ next }) => (next?.startsWith('switchback rollback --') ? next : null);

const answer = ({ question, colour, text, blockers, notes, command }) =>
  h('div', { class: `answer ${colour}` },
    h('h2', {}, question),
    h('p', {}, text),
    blockers && blockerList(blockers),
    command && h('code', {}, command),
    notes?.map((note) => h('div', { class: 'note' }, note)));

function figures(status, secondsLeft) {
  const { target_p99_millis: target, max_records_per_second: cap } = status.throttle;
  // The total is that of the copy, and records that were written since are verified too.
  const share = (label, done) => [label, count(done), `of ${count(Math.max(done, status.total_records))}`];
  const work = [
    share('Copied', status.copied_records),
    share('Verified', status.verified_records),
    ['Rate', `${compact(status.records_per_second)}/s`, status.busy && status.eta_seconds !== null ? `ETA ${span(status.eta_seconds)}` : ''],
    ['Throttle', target ? `p99 ${target} ms` : 'p99 off', cap ? `at most ${compact(cap)}/s` : 'no cap on the rate'],
  ];
  return isIndexItself(status) ? work : [
    ...work,
    ['Cut over', count(status.slices_cut_over), `of ${counted(status.slices, 'slice')}`],
    secondsLeft === null
      ? ['Window', '–', 'starts at cutover']
      : ['Window', secondsLeft > 0 ? `${span(secondsLeft)} left` : 'has run', `${secondsLeft > 0 ? 'until' : 'at'} ${moment(status.window_ends_at)}`],
    ...(status.shadow_reads ? shadowReads(status.shadow_reads) : []),
  ];
}

function shadowReads({ reads, differences, old_layout: old, new_layout: next }) {
  const time = (label, { p50_millis: p50, p99_millis: p99 }) => [label, `${p50.toFixed(2)} ms`, `p99 ${p99.toFixed(2)} ms`];
  return [['Shadow reads', count(reads), counted(differences, 'difference')], time('Read, old layout', old), time('Read, new layout', next)];
}

/** The advice of a later gate would be wrong for now, so only what stops the next step is spelt out, and once. */
function gates([all, present, urgent, wouldWait, rebuild]) {
  const toExplain = new Set(present);
  const none = rebuild ? `They are on the page of its migration, ${rebuild}.` : 'No migration is running.';
  return all.length === 0 ? h('p', { class: 'muted' }, none) : all.map((gate) => {
    const codes = codesOf(gate.blockers);
    const explained = codes.filter((code) => toExplain.delete(code));
    const named = codes.filter((code) => !explained.includes(code));
    const waits = wouldWait && gate.command === 'rollback' && gate.verdict === 'open';
    const verdict = codes.some((code) => urgent.includes(code)) ? ['bad', 'blocked'] : waits ? ['bad', 'would wait'] : VERDICTS[gate.verdict];
    return h('div', { class: 'gate', 'data-gate': gate.command },
      h('h3', {}, gate.command, pill(...verdict)),
      blockerList(gate.blockers.filter((blocker) => explained.includes(blocker.code))),
      h('p', { class: 'muted' }, named.map(words).join(' · ')));
  });
}

const faults = ([name, found]) =>
  found.length === 0 ? h('p', { class: 'muted' }, 'None found.') : [
    blockerList(found),
    found.some((fault) => fault.code === 'misfits') && h('p', { class: 'muted' }, 'To list them all: ', h('code', {}, `switchback misfits ${name}`)),
  ];

function sessions(groups) {
  const alike = Map.groupBy(groups, ({ role, application, database, anchor }) => JSON.stringify([role, application, database, anchor]));
  if (groups.length === 0) return h('p', { class: 'muted' }, 'None.');
  const listed = table(['Role', 'Application', 'Database', 'Sessions', 'At a handoff'],
    [...alike.values()].map((all) => {
      const [{ role, application, database, anchor }] = all;
      const total = all.reduce((sum, group) => sum + group.count, 0);
      return [role, application, database, count(total), anchor ? h('span', { class: 'warn' }, `ended, for ${anchor}`) : 'kept'];
    }));
  return [anchored({ groups }).map((warning) => h('p', { class: 'warn' }, warning)), listed];
}

const routers = ([all, epoch, lagging]) => [
  h('p', { class: lagging.length > 0 ? 'warn' : 'muted' }, `${count(all - lagging.length)} of ${count(all)} have confirmed epoch ${epoch}.`),
  h('div', { class: 'keys scroll' }, lagging.map((router) => h('code', {}, `${router.name} at ${router.confirmed}`))),
];
