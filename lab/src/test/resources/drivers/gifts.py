"""Makes gifts with psycopg until its input ends, and prints how many.

Arguments: URL, and whether it owns its session."""
import select
import sys

import psycopg
from psycopg.types.composite import CompositeInfo, register_composite
from psycopg.types.enum import EnumInfo, register_enum


def give(connection, payer):
    with connection.pipeline(), connection.transaction():
        if not own_session:
            connection.execute("SET LOCAL app.holder = 'psycopg'")
        connection.execute("UPDATE accounts SET balance = balance - 3, version = version + 1 WHERE id = %s", [payer])
        payee, mood = connection.execute(
            "INSERT INTO accounts (holder, balance, version, mood) VALUES (current_setting('app.holder'), 3, 0, %s)"
            " RETURNING id, mood", ["glad"]).fetchone()
        connection.execute("INSERT INTO transfers (payer_id, payee_id, amount) VALUES (%s, %s, 3)", [payer, payee])
    assert mood.name == "glad", mood
    return payee


def read_anew(account):
    """A new connection knows the types only by what the first was told."""
    with psycopg.connect(sys.argv[1], autocommit=True) as later:
        for binary in False, True:
            row, moods = later.execute(
                "SELECT a, ARRAY[mood] FROM accounts a WHERE id = %s", [account], binary=binary).fetchone()
            assert row.mood.name == moods[0].name == "glad", (row, moods)


own_session = sys.argv[2] == "true"
with psycopg.connect(sys.argv[1], autocommit=True, prepare_threshold=None) as first:
    register_enum(EnumInfo.fetch(first, "mood"))
    register_composite(CompositeInfo.fetch(first, "accounts"))
with psycopg.connect(sys.argv[1], autocommit=True, prepare_threshold=0 if own_session else None) as connection:
    if own_session:
        connection.execute("SET app.holder = 'psycopg'")
    gifts = 0
    while not select.select([sys.stdin], [], [], 0.01)[0]:
        payee = give(connection, 1 + gifts % 50)
        if gifts % 5 == 0:
            read_anew(payee)
        gifts += 1
    print(gifts)
