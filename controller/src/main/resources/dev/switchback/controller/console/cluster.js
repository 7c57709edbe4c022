// What surrounds a migration: the nodes' health, the list to choose from, the cluster's own page and the audit log.

import { blockerList } from './blockers.js';
import { h, panel, pill, table } from './dom.js';
import { hasEnded, headline, tone } from './standing.js';
import { count, groupInWords, moment, words } from './words.js';

const link = (name, attributes, ...children) =>
  h('a', { href: `#${new URLSearchParams({ name })}`, ...attributes }, children);

export function drawFrame(seen, name) {
  const { cluster } = seen;
  const silent = cluster.troubles.map((trouble) => trouble.code);
  panel('health', [
    [seen.in_touch && !silent.some((code) => code.startsWith('controller')), seen.in_touch ? `leader ${cluster.leader}` : 'no leader'],
    share('routers current', cluster.routers, (router) => router.current, silent.includes('router_silent')),
    share('agents live', cluster.agents, (agent) => agent.live, false),
  ], (all) => all.map(([well, text]) => pill(well ? 'good' : 'warn', text)));

  const running = cluster.migrations.filter((status) => !hasEnded(status));
  const groups = [['Migrations', running], ['Indexes', cluster.indexes], ['Ended', cluster.migrations.filter(hasEnded)]];
  panel('subjects', { name, groups: groups.map(([title, all]) => [title, all.map((status) => entry(seen, status))]) }, subjects);

  panel('troubles', cluster.troubles, (all) =>
    all.length > 0 && h('section', { class: 'card alarm' }, h('h2', {}, 'Unwell in the cluster'), blockerList(all)));
  panel('audit', seen.audit, audit);
}

function share(noun, all, isWell, troubled) {
  const well = all.filter(isWell).length;
  return [well === all.length && !troubled, `${count(well)}/${count(all.length)} ${noun}`];
}

const entry = (seen, status) => [status.name, headline(status), tone(status, seen.attention[status.name] ?? [])];

const subjects = ({ name, groups }) => [
  h('a', { href: '#', 'aria-current': !name && 'page' }, 'Cluster'),
  groups.filter(([, entries]) => entries.length > 0).map(([title, entries]) => [
    h('h2', {}, title),
    entries.map(([each, line, colour]) =>
      link(each, { 'aria-current': each === name && 'page' }, h('i', { class: `dot ${colour}` }), each, h('small', {}, line))),
  ]),
];

const audit = (entries) =>
  entries.length === 0
    ? h('p', { class: 'muted' }, 'No entries.')
    : table(['Time', 'Actor', 'Action', 'Subject', 'Epoch', 'Detail'], entries.toReversed().map((each) => [
      h('time', { datetime: each.at, title: each.at }, moment(each.at)),
      each.actor,
      h('strong', { class: /_(refused|failed)$/.test(each.action) && 'bad' }, words(each.action)),
      each.subject,
      each.epoch || '',
      each.detail,
    ]));

export function drawCluster(seen, name) {
  const { cluster } = seen;
  const work = [...cluster.migrations.filter((status) => !hasEnded(status)), ...cluster.indexes].map((status) => ({
    line: entry(seen, status),
    dataset: status.dataset,
    codes: (seen.attention[status.name] ?? []).map((blocker) => words(blocker.code)),
    next: status.next,
  }));
  const behind = cluster.routers.filter((router) => !router.current).map((router) => router.name);
  panel('cluster', { name, work, datasets: cluster.datasets, groups: seen.groups, agents: cluster.agents, behind }, page);
}

const card = (title, content) => h('section', { class: 'card' }, h('h2', {}, title), content);

const page = ({ name, work, datasets, groups, agents, behind }) => [
  name && h('p', { class: 'card' }, 'No migration or index is named ', h('code', {}, name), '.'),
  card('Migrations and indexes', work.length === 0
    ? h('p', { class: 'muted' }, 'None is running. To begin: ', h('code', {}, `switchback ${datasets.length ? 'start' : 'adopt'} FILE`))
    : table(['Name', 'Dataset', 'Stands at', 'Needs you', 'Next'], work.map(({ line: [each, text, colour], dataset, codes, next }) =>
      [link(each, {}, each), dataset, pill(colour, text), h('span', { class: 'bad' }, codes.join(', ')), next && h('code', {}, next)]))),
  datasets.length > 0 && card('Datasets', table(['Name', 'Stage', 'Store', 'Shards', 'Layout', 'Epoch', 'Blockers'], datasets.map((each) =>
    [[each.name, groups[each.name] && h('div', { class: 'muted' }, groupInWords(groups[each.name]))], each.stage, each.store, each.shards, each.layout, each.epoch, blockerList(each.blockers)]))),
  behind.length > 0 && card('Routers behind', h('div', { class: 'keys scroll' }, behind.map((router) => h('code', {}, router)))),
  card('Agents', h('div', { class: 'scroll' }, table(['Name', 'State', 'Shards'], agents.map((agent) =>
    [agent.name, pill(agent.live ? 'good' : 'bad', agent.live ? 'live' : 'silent'), agent.shards.join(', ')])))),
];
