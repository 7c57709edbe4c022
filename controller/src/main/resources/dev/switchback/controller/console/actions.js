// The buttons. The controllers decide every command; a button is greyed only where its gate has said that it is no use.

import { send } from './api.js';
import { blockerList } from './blockers.js';
import { byId, fill, h } from './dom.js';
import { anchored, gateOf, hasEnded, isBeingRebuilt } from './standing.js';

const VERBS = ['pause', 'resume', 'throttle', 'verify', 'cutover', 'approve', 'rollback'];
const SECOND_TRY_MILLIS = 5000;
const LONGEST_P99_MILLIS = 3_600_000;

let page = null;
let asking = null;
let result = null;
let refusal = null;
let unheard = null;
let previews = 0;
let runs = 0;
let refresh;

/** Takes the overview of the migration that is on the page. */
export function follow(seen) {
  page = seen;
  const { detail } = seen;
  const { status } = detail;
  if (result && isOutdated(seen.audit)) tell(null);
  if (refusal) forgetRefusalOnceOutdated();
  // The reason, and its advice to recover the controllers, no longer hold. That the command was not done still does.
  if (unheard && seen.in_touch) tell(h('div', { class: 'outcome warn' }, `${unheard} was not done. The controllers answer again, so you can repeat it.`));
  byId('actions').hidden = hasEnded(status);
  byId('pause').hidden = status.paused || isBeingRebuilt(status);
  byId('throttle').hidden = isBeingRebuilt(status);
  byId('resume').hidden = !status.paused || isBeingRebuilt(status);
  for (const verb of ['cutover', 'approve', 'rollback']) byId(verb).hidden = !gateOf(detail, verb);
  for (const verb of VERBS) {
    const role = verb === 'approve' ? 'approver' : 'operator';
    const allowed = seen.roles.includes(role);
    const verdict = gateOf(detail, verb)?.verdict;
    // A page that is a second old must never stand in the way of a rollback.
    byId(verb).disabled = !allowed || (verb !== 'rollback' && verdict === 'already_so');
    byId(verb).title = allowed ? '' : `This needs the role ${role}.`;
    const isNext = verb !== 'rollback' && status.next?.startsWith(`switchback ${verb} `) && verdict !== 'blocked';
    byId(verb).classList.toggle('primary', allowed && Boolean(isNext));
  }
  if (byId('dialog').open && circumstances() !== asking.tried) preview();
}

/** The controller does not answer, so its last dry run says nothing about now. */
export function distrust(reason) {
  if (!byId('dialog').open) return;
  previews++;
  asking.tried = null;
  byId('dialog-confirm').disabled = true;
  fill('dialog-preview', h('div', { class: 'outcome bad' }, `It cannot be tried: ${reason}.`));
}

/** All that a dry run's answer may depend on. */
const circumstances = () => JSON.stringify([page.in_touch, page.detail.basis, page.detail.status.throttle, gateCodes(), anchored(page.sessions)]);

const gateCodes = () => page.detail.gates.map((gate) => [gate.verdict, gate.blockers.map((blocker) => blocker.code)]);

/** A refusal goes once a cause that the page has shown is gone, or a later command has been taken. */
function forgetRefusalOnceOutdated() {
  const { status, gates } = page.detail;
  const present = [status, ...gates].flatMap((each) => each.blockers).some(({ code }) => refusal.codes.includes(code));
  const later = page.audit.some((entry) => isCommand(entry) && refusal.since !== null && entry.number > refusal.since);
  refusal.since ??= page.audit.at(-1)?.number ?? 0;
  if (later || (refusal.seen && !present)) tell(null);
  else refusal.seen = present;
}

const isCommand = ({ actor, action }) => actor !== 'controller' && !action.endsWith('_refused');

/** The migration is no longer on the page, so nothing may act on it. */
export function leave() {
  page = null;
  byId('dialog').close();
  byId('migration').hidden = true;
  tell(null);
}

/** The next user sees no result of this one's, even one that is still on its way. */
export function forgetResults() {
  runs++;
  leave();
}

export function wire(afterCommand) {
  refresh = afterCommand;
  // By the second click of a double one, another button may have come under the pointer.
  byId('actions').addEventListener('click', (event) => event.detail > 1 && event.stopPropagation(), { capture: true });
  for (const verb of ['pause', 'resume', 'rollback']) byId(verb).addEventListener('click', () => run(request(verb)));
  byId('verify').addEventListener('click', () => (page.detail.basis?.approved
    ? ask('verify', 'Verify', [h('p', { class: 'warn' }, `A new round ends the approval of ${page.detail.status.index?.migration ?? page.detail.status.name}.`)])
    : run(request('verify'))));
  byId('throttle').addEventListener('click', () => {
    const { throttle } = page.detail.status;
    ask('throttle', 'Throttle', [
      field('target_p99_millis', 'Write p99 to stay within, in ms (0 for none)', { value: throttle.target_p99_millis, max: LONGEST_P99_MILLIS, step: 'any' }),
      field('max_records_per_second', 'Most records a second (0 for no cap)', { value: throttle.max_records_per_second, max: Number.MAX_SAFE_INTEGER }),
    ], throttle);
  });
  byId('cutover').addEventListener('click', () =>
    ask('cutover', 'Cut over', page.detail.status.index
      ? [h('input', { name: 'percent', type: 'hidden', value: 100 })]
      : [field('percent', 'Percent of the slices, in all', { value: 100, max: 100, step: 'any' })]));
  byId('approve').addEventListener('click', () => ask('approve', 'Approve', []));

  byId('dialog-cancel').addEventListener('click', () => byId('dialog').close());
  byId('dialog-form').addEventListener('input', () => preview());
  byId('dialog-form').addEventListener('submit', (event) => {
    event.preventDefault();
    byId('dialog').close();
    run(requestAsked());
  });
}

const request = (verb) => ({ command: { verb, migration: page.detail.status.name }, shown: page.detail.basis });

const field = (name, label, attributes) =>
  h('label', {}, label, h('input', { name, type: 'number', min: 0, required: '', ...attributes }));

/** A field that keeps its value in `unchanged` is not sent, since someone else may have changed that meanwhile. */
function ask(verb, label, fields, unchanged = {}) {
  asking = { ...request(verb), unchanged };
  fill('dialog-title', `${label} ${asking.command.migration}`);
  fill('dialog-fields', fields);
  fill('dialog-confirm', label);
  byId('dialog').showModal();
  preview();
}

function requestAsked() {
  const values = [...new FormData(byId('dialog-form'))]
    .map(([name, value]) => [name, Number(value)])
    .filter(([name, value]) => value !== asking.unchanged[name]);
  return { command: { ...asking.command, ...Object.fromEntries(values) }, shown: asking.shown };
}

/** A dry run of exactly what the button would send. */
async function preview(isSecondTry = false) {
  const mine = ++previews;
  asking.tried = circumstances();
  byId('dialog-confirm').disabled = true;
  const invalid = byId('dialog-form').querySelector('input:invalid');
  fill('dialog-preview', h('p', { class: invalid ? 'bad' : 'muted' }, invalid?.validationMessage ?? 'Trying it, with no effect…'));
  if (invalid) return;
  const outcome = await send(requestAsked(), true);
  if (mine !== previews || !page) return;
  const ended = asking.command.verb === 'cutover' && outcome.reply?.changed ? anchored(page.sessions) : [];
  fill('dialog-preview', described(outcome, true, '', ended));
  byId('dialog-confirm').disabled = !outcome.reply?.changed;
  // A cause that comes and goes between two polls never shows on the page.
  if (outcome.problem && !isSecondTry) setTimeout(() => mine === previews && byId('dialog').open && preview(true), SECOND_TRY_MILLIS);
}

async function run(sent) {
  const mine = ++runs;
  const { verb, migration } = sent.command;
  const since = page.audit.at(-1)?.number ?? 0;
  tell(h('div', { class: 'outcome busy' }, `${migration} · Sending ${verb}…`));
  const outcome = await send(sent);
  if (mine !== runs) return;
  // With its name, because the page may be another's by now.
  tell(described(outcome, false, `${migration} · `));
  result = outcome.reply && { since, ...outcome.reply };
  if (outcome.problem?.status === 409) refusal = { since: null, codes: (outcome.problem.blockers ?? []).map(({ code }) => code) };
  if (outcome.problem?.status === 503) unheard = `${migration} · ${verb}`;
  refresh();
}

function tell(line) {
  result = refusal = unheard = null;
  fill('outcome', line);
}

/** Whether the audit log has a later command than the one whose result is on the page. */
function isOutdated(audit) {
  const commands = audit.filter((entry) => entry.number > result.since && isCommand(entry));
  const own = commands.findIndex(({ detail }) => detail === result.message);
  return (own >= 0 || !result.changed) && own < commands.length - 1;
}

function described({ reply, problem }, dryRun, about = '', warnings = []) {
  const line = (colour, ...content) => h('div', { class: `outcome ${colour}` }, about, content);
  if (reply) {
    const lead = reply.changed ? (dryRun ? 'The result would be' : 'Committed') : 'Already so';
    if (warnings.length > 0) return line('warn', `${lead}: ${reply.message}`, warnings.map((warning) => h('p', {}, warning)));
    return line(reply.changed ? 'good' : 'idle', `${lead}: ${reply.message}`);
  }
  if (problem.status === 504 && !dryRun) {
    return line('warn', `It may or may not have been committed (${problem.detail}). Check the audit log.`);
  }
  return line('bad', problem.blockers?.length ? ['Refused:', blockerList(problem.blockers)] : `Not done: ${problem.detail}`);
}
