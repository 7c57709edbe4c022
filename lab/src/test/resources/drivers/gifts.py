"""Makes gifts with psycopg until its input ends, and prints how many.

Arguments: URL, and whether it owns its session."""
import select
import sys

import psycopg


def give(connection, payer):
    with connection.pipeline(), connection.transaction():
        if not own_session:
            connection.execute("SET LOCAL app.holder = 'psycopg'")
        connection.execute("UPDATE accounts SET balance = balance - 3, version = version + 1 WHERE id = %s", [payer])
        payee, mood = connection.execute(
            "INSERT INTO accounts (holder, balance, version, mood) VALUES (current_setting('app.holder'), 3, 0, %s)"
            " RETURNING id, mood", ["glad"]).fetchone()
        connection.execute("INSERT INTO transfers (payer_id, payee_id, amount) VALUES (%s, %s, 3)", [payer, payee])
    assert mood == "glad", mood


own_session = sys.argv[2] == "true"
with psycopg.connect(sys.argv[1], autocommit=True, prepare_threshold=0 if own_session else None) as connection:
    if own_session:
        connection.execute("SET app.holder = 'psycopg'")
    gifts = 0
    while not select.select([sys.stdin], [], [], 0.01)[0]:
        give(connection, 1 + gifts % 50)
        gifts += 1
    print(gifts)
