// Numbers and times as a person reads them at a glance.

const COMPACT = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 3 });

export const count = (number) => number.toLocaleString('en');

export const counted = (number, noun) => `${count(number)} ${noun}${number === 1 ? '' : 's'}`;

export const compact = (number) => COMPACT.format(number).replace('K', 'k');

export const words = (code) => code.replaceAll('_', ' ');

export const groupInWords = (tables) => {
  if (tables.includes('*')) return 'a whole database';
  return tables.length > 3 ? `a group of ${tables.slice(0, 3).join(', ')} and ${count(tables.length - 3)} more` : `a group of ${tables.join(', ')}`;
};

export const clock = (time) => new Date(time).toLocaleTimeString('en-GB');

export const moment = (time) => `${new Date(time).toLocaleDateString('sv')} ${clock(time)}`;

/** Work that goes on is never at 100%, even where its total was estimated too low. */
export const percentSoFar = (done, total) => (total > 0 ? Math.min(99, Math.floor((done * 100) / total)) : 0);

export function span(seconds) {
  const whole = Math.ceil(seconds);
  const parts = [
    [Math.floor(whole / 86400), 'd'],
    [Math.floor(whole / 3600) % 24, 'h'],
    [Math.floor(whole / 60) % 60, 'm'],
    [whole % 60, 's'],
  ];
  const first = parts.findIndex(([amount]) => amount > 0);
  return first < 0 ? '0s' : parts.slice(first, first + 2).map((part) => part.join('')).join(' ');
}
