// Where a migration stands, in a word and a colour.

import { percentSoFar, words } from './words.js';

export const hasEnded = (status) => ['contracted', 'rolled_back'].includes(status.phase);

export function headline(status) {
  const progress = {
    backfill: ` ${percentSoFar(status.copied_records, status.total_records)}%`,
    verify: status.busy || status.paused ? ` ${percentSoFar(status.verified_records, status.total_records)}%` : ' stopped',
    canary: ` ${status.slices_cut_over}/${status.slices}`,
  };
  const suspended = status.blockers.some((blocker) => blocker.code === 'suspended');
  return words(status.phase) + (progress[status.phase] ?? '') + (suspended ? ', suspended' : '') + (status.paused ? ', paused' : '');
}

export function tone(status, attention) {
  if (attention.length > 0) return 'bad';
  if (status.paused) return 'warn';
  if (hasEnded(status)) return 'idle';
  return status.busy ? 'busy' : 'good';
}

export const gateOf = (detail, command) => detail.gates.find((gate) => gate.command === command);
