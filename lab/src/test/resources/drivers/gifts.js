// Makes gifts with node-postgres until its input ends, and prints how many.
// Arguments: URL, and whether it owns its session.
const assert = require('node:assert');
const { setTimeout } = require('node:timers/promises');
const { Client } = require('pg');

async function main(url, ownSession) {
  const client = new Client(url);
  const run = (name, text, ...values) => client.query({ name: ownSession ? name : undefined, text, values });
  let ended = false;
  process.stdin.on('end', () => { ended = true; }).resume();
  await client.connect();
  if (ownSession) await client.query("SET app.holder = 'node'");
  const give = async payer => {
    await client.query(ownSession ? 'BEGIN' : "BEGIN; SET LOCAL app.holder = 'node'");
    await run('pay', 'UPDATE accounts SET balance = balance - 5, version = version + 1 WHERE id = $1', payer);
    const { rows: [payee] } = await run('open', `INSERT INTO accounts (holder, balance, version, mood)
      VALUES (current_setting('app.holder'), 5, 0, $1) RETURNING id, mood`, 'glad');
    await run('note', 'INSERT INTO transfers (payer_id, payee_id, amount) VALUES ($1, $2, 5)', payer, payee.id);
    await client.query('COMMIT');
    assert.equal(payee.mood, 'glad');
  };
  let gifts = 0;
  for (; !ended; gifts++) {
    await give(1 + gifts % 50);
    await setTimeout(10);
  }
  await client.end();
  console.log(String(gifts));
}

main(process.argv[2], process.argv[3] === 'true');
