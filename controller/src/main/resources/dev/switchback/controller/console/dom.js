// Builds elements. A string always becomes a text node, so nothing that users wrote can become markup.

const drawn = new WeakMap();

export const byId = (id) => document.getElementById(id);

export const h = (tag, attributes, ...children) => filled(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  filled(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

function filled(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value != null && value !== false) element.setAttribute(name, value);
  }
  element.append(...present(children));
  return element;
}

const present = (children) => children.flat(Infinity).filter((child) => child != null && child !== false);

export const fill = (id, ...children) => byId(id).replaceChildren(...present(children));

/** Redraws only when the data has changed, so that a selection, a tooltip or a scroll position outlives a poll. */
export function panel(id, data, draw) {
  const key = JSON.stringify(data);
  if (drawn.get(byId(id)) !== key) {
    const opened = [...byId(id).querySelectorAll('details')].map((details) => details.open);
    fill(id, draw(data));
    byId(id).querySelectorAll('details').forEach((details, at) => { details.open = Boolean(opened[at]); });
    drawn.set(byId(id), key);
  }
}

export const table = (headings, rows) =>
  h('table', {},
    h('thead', {}, h('tr', {}, headings.map((heading) => h('th', { scope: 'col' }, heading)))),
    h('tbody', {}, rows.map((cells) => h('tr', {}, cells.map((cell) => h('td', {}, cell))))));

export const pill = (tone, text) => h('span', { class: `pill ${tone}` }, text);

export const legend = (entries) =>
  h('div', { class: 'legend' }, entries.map(([style, text]) => h('span', {}, h('i', { class: style }), text)));
