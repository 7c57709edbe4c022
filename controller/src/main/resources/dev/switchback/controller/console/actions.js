// The buttons. The controllers decide every command; a button is greyed only where its gate has said that it is no use.

import { send } from './api.js';
import { blockerList } from './blockers.js';
import { byId, fill, h } from './dom.js';
import { gateOf, hasEnded } from './standing.js';

let shown = null;
let asking = null;
let previews = 0;
let refresh;

/** Takes the migration that is on the page, or null. */
export function follow(detail) {
  if (detail?.status.name !== shown?.status.name) fill('outcome');
  shown = detail;
  if (!detail) return;
  const { status } = detail;
  byId('actions').hidden = hasEnded(status);
  byId('pause').hidden = status.paused;
  byId('resume').hidden = !status.paused;
  for (const verb of ['cutover', 'approve', 'rollback']) {
    const verdict = gateOf(detail, verb)?.verdict;
    byId(verb).hidden = !verdict;
    // A page that is a second old must never stand in the way of a rollback.
    byId(verb).disabled = verb !== 'rollback' && verdict === 'already_so';
  }
  for (const verb of ['resume', 'verify', 'cutover', 'approve']) {
    const isNext = status.next?.startsWith(`switchback ${verb} `) && gateOf(detail, verb)?.verdict !== 'blocked';
    byId(verb).classList.toggle('primary', Boolean(isNext));
  }
}

export function wire(afterCommand) {
  refresh = afterCommand;
  for (const verb of ['pause', 'resume', 'verify', 'rollback']) {
    byId(verb).addEventListener('click', () => run({ verb, migration: shown.status.name }));
  }
  byId('throttle').addEventListener('click', () => {
    const { throttle } = shown.status;
    ask('throttle', 'Throttle', [
      field('target_p99_millis', 'Write p99 to stay within, in ms (0 for none)', { value: throttle.target_p99_millis, step: 'any' }),
      field('max_records_per_second', 'Most records a second (0 for no cap)', { value: throttle.max_records_per_second }),
    ]);
  });
  byId('cutover').addEventListener('click', () =>
    ask('cutover', 'Cut over', [field('percent', 'Percent of the slices, in all', { value: 100, max: 100, step: 'any' })]));
  byId('approve').addEventListener('click', () => ask('approve', 'Approve', []));

  byId('dialog-cancel').addEventListener('click', () => byId('dialog').close());
  byId('dialog-form').addEventListener('input', preview);
  byId('dialog-form').addEventListener('submit', (event) => {
    event.preventDefault();
    byId('dialog').close();
    run(commandAsked());
  });
}

const field = (name, label, attributes) =>
  h('label', {}, label, h('input', { name, type: 'number', min: 0, required: '', ...attributes }));

function ask(verb, label, fields) {
  asking = { verb, migration: shown.status.name };
  fill('dialog-title', `${label} ${asking.migration}`);
  fill('dialog-fields', fields);
  fill('dialog-confirm', label);
  byId('dialog').showModal();
  preview();
}

const commandAsked = () => ({
  ...asking,
  ...Object.fromEntries([...new FormData(byId('dialog-form'))].map(([name, value]) => [name, Number(value)])),
});

/** A dry run of exactly what the button would send. */
async function preview() {
  const mine = ++previews;
  byId('dialog-confirm').disabled = true;
  const invalid = byId('dialog-form').querySelector('input:invalid');
  fill('dialog-preview', h('p', { class: invalid ? 'bad' : 'muted' }, invalid?.validationMessage ?? 'Trying it, with no effect…'));
  if (invalid) return;
  const outcome = await send(commandAsked(), true);
  if (mine !== previews) return;
  fill('dialog-preview', described(outcome, true));
  byId('dialog-confirm').disabled = !outcome.reply?.changed;
}

async function run(command) {
  fill('outcome', h('div', { class: 'outcome busy' }, `Sending ${command.verb}…`));
  fill('outcome', described(await send(command), false));
  refresh();
}

function described({ reply, problem }, dryRun) {
  if (reply) {
    const lead = reply.changed ? (dryRun ? 'The result would be' : 'Committed') : 'Already so';
    return h('div', { class: `outcome ${reply.changed ? 'good' : 'idle'}` }, `${lead}: ${reply.message}`);
  }
  if (problem.status === 504 && !dryRun) {
    return h('div', { class: 'outcome warn' }, `It may or may not have been committed (${problem.detail}). Check the audit log.`);
  }
  return h('div', { class: 'outcome bad' },
    problem.blockers?.length ? ['Refused:', blockerList(problem.blockers)] : `Not done: ${problem.detail}`);
}
