// Signs in, polls, and says so when what is on the page may no longer be true.

import { distrust, follow, forgetResults, leave, wire } from './actions.js';
import { forgetToken, hasToken, keepToken, overview } from './api.js';
import { drawCluster, drawFrame } from './cluster.js';
import { byId, h, panel } from './dom.js';
import { drawMigration } from './migration.js';
import { clock } from './words.js';

const POLL_MILLIS = 1000;

const controllers = {};
let latest = null;
let timer;
let polls = 0;

const chosen = () => new URLSearchParams(location.hash.slice(1)).get('name');

async function poll() {
  clearTimeout(timer);
  const mine = ++polls;
  if (!hasToken()) return askForToken('');
  const name = chosen();
  const { reply, problem } = await overview(name);
  if (mine !== polls) return;
  if (problem?.status === 401) return askForToken('The controllers refused this token.');
  if (problem?.status === 403) return askForToken(problem.detail);
  timer = setTimeout(poll, POLL_MILLIS);
  if (problem) {
    distrust(problem.detail);
    return warn(latest ? `Not updated since ${clock(latest.at)}: ${problem.detail}.` : `No status: ${problem.detail}.`);
  }
  latest = reply;
  Object.assign(controllers, reply.controllers);
  // Until it is drawn, so that a page which could not be drawn does not pass for a true one.
  warn('This page could not be drawn. Reload it, or run: switchback status --why');
  draw(reply, name);
  warn(reply.in_touch ? null : `${reply.controller} follows no leader, so this may be out of date, and commands will fail here.`);
}

function draw(seen, name) {
  byId('sign-in').hidden = true;
  byId('app').hidden = byId('sign-out').hidden = false;
  byId('migration').hidden = !seen.detail;
  byId('cluster').hidden = Boolean(seen.detail);
  document.title = name ? `${name} · Switchback` : 'Switchback';
  drawFrame(seen, name);
  if (seen.detail) {
    follow(seen);
    drawMigration(seen);
  } else {
    leave();
    drawCluster(seen, name);
  }
}

function warn(text) {
  const others = Object.entries(controllers).filter(([name]) => name !== latest.controller);
  byId('stale').hidden = !text;
  document.body.classList.toggle('stale', Boolean(text));
  panel('stale', { text, others }, () => [
    text,
    others.length > 0 && ' Try ',
    others.map(([name, url]) => h('a', { href: `${url}/console/${location.hash}` }, name)),
  ]);
}

function askForToken(error) {
  forgetToken();
  warn(null);
  forgetResults();
  byId('app').hidden = byId('sign-out').hidden = true;
  panel('health', null, () => null);
  byId('sign-in').hidden = false;
  byId('sign-in-error').textContent = error;
  byId('token').focus();
}

byId('sign-in').addEventListener('submit', (event) => {
  event.preventDefault();
  const token = byId('token').value.trim();
  byId('token').value = '';
  if (!/^[ -~]+$/.test(token)) return askForToken('That is not a token: it has characters that none has.');
  keepToken(token);
  poll();
});
byId('sign-out').addEventListener('click', () => {
  forgetToken();
  poll();
});
addEventListener('hashchange', () => {
  leave();
  poll();
});
wire(poll);
poll();
