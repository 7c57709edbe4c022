// Where a migration stands, in a word and a colour.

import { percentSoFar, words } from './words.js';

import { counted } from './words.js';

export const hasEnded = (status) => ['contracted', 'rolled_back'].includes(status.phase);

export const isIndexItself = (status) => status.index?.name === status.name;

/** The page of an index, whose figures and pace are then those of its migration. */
export const isBeingRebuilt = (status) => isIndexItself(status) && Boolean(status.index.migration);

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

const OUT_OF_REACH = ['store_unreachable', 'store_refuses_writes', 'old_store_refuses', 'mirror_unavailable', 'suspended', 'silent'];

/** Why a store or the agent of this shard is not at work, so that what it last reported may no longer hold. */
export const outages = (shard) => shard.waiting.filter((reason) => OUT_OF_REACH.includes(reason.code));

export const gateOf = (detail, command) => detail.gates.find((gate) => gate.command === command);

/** A sentence for each kind of session on the SQL port that cannot follow a handoff. */
export function anchored(sessions) {
  const alike = Map.groupBy((sessions?.groups ?? []).filter(({ anchor }) => anchor), ({ role, database, anchor }) => `${role} on ${database}, for ${anchor}`);
  return [...alike].map(([who, groups]) => `A handoff ends ${counted(groups.reduce((sum, group) => sum + group.count, 0), 'session')} of ${who}.`);
}
