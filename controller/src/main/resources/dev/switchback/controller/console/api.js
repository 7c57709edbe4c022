// Calls to the controller that served this page, with the bearer token that the CLI would send.

const TOKEN = 'switchback.token';
const READ_MILLIS = 5000;
const COMMAND_MILLIS = 15000;
const COMMAND_TRIES = 3;

export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;
export const keepToken = (token) => sessionStorage.setItem(TOKEN, token);
export const forgetToken = () => sessionStorage.removeItem(TOKEN);

/** Resolves to {reply} or to {problem}. No answer at all is a 504, because the request may have got through. */
async function call(path, millis, body) {
  try {
    const response = await fetch(`../v1/${path}`, {
      method: body ? 'POST' : 'GET',
      headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN)}`, 'Content-Type': 'application/json' },
      body: body && JSON.stringify(body),
      cache: 'no-store',
      signal: AbortSignal.timeout(millis),
    });
    const json = await response.json();
    return response.ok ? { reply: json } : { problem: json };
  } catch {
    return { problem: { status: 504, detail: 'this controller does not answer', blockers: [] } };
  }
}

export const overview = (name) => call(`overview${name ? `?${new URLSearchParams({ name })}` : ''}`, READ_MILLIS);

/** Every try carries the same id, so the command takes effect at most once, and only on the state that was `shown`. */
export async function send({ command, shown }, dryRun = false) {
  const request = { id: crypto.randomUUID(), actor: 'console', dry_run: dryRun, command, shown };
  let inDoubt = null;
  for (let tries = 1; ; tries++) {
    const outcome = await call('commands', COMMAND_MILLIS, request);
    const status = outcome.problem?.status ?? 200;
    if (status < 503) return status === 200 || status === 409 ? outcome : inDoubt ?? outcome;
    if (status === 504) inDoubt = outcome;
    // Once a try may have been committed, no later one can show that it was not.
    if (tries === COMMAND_TRIES) return inDoubt ?? outcome;
  }
}
