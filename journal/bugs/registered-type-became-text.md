# A type that a session had registered became text after a handoff
Status: fixed. Checks: `app-registered-types-become-text` `app-asyncpg-binary-enums-fail`

## Who found it
An independent tester (a model).

## How it showed
psycopg, psycopg2 and asyncpg gave a string for an array, a composite or an `hstore` that had been registered by name. asyncpg also failed each time on an anonymous record that held an enum.

## Cause
A session keeps the numbers that it has met. The port saw it meet one in a description, or in Django's form of the question to the catalog. Other drivers join further catalogs, bind the name, or read the answer in binary form.
Numbers inside binary values were changed only in columns of the user's own types.

## Fix
In any question for a type by its name that also asks for its array or element, each column of the type `oid` or `oid[]` counts as met, and shows the session's numbers.
The port has the portal described for that, since a driver may not. Which answers are [kept for a whole program](../one-number-for-a-program.md) is as before.
`record` and `record[]` count as values that hold numbers.

A question for a single number is left as it is, since its asker may put that into SQL. At first any question that mentioned `typelem` counted.
A second tester (a model) showed that its answer then found nothing in `pg_enum`, so only asyncpg's form of that counts now.

## What a third tester (a model) found
| It showed | Cause | Fix |
|---|---|---|
| pgjdbc wrote an `hstore` as an enum, whose old number it had | Its question asks for a single number, and got the store's own | Its texts are known, and get the session's numbers |
| psycopg gave bytes for the elements of a binary array, in a new statement | Only statements that another store had described were renumbered | A registered type has the session's number inside every value |
| asyncpg gave strings for an `hstore[]`, or lost its connection | Its question about an array's parts got the store's numbers | That question is translated both ways |
| psycopg2 gave a string for a type whose number alone had been asked for | Such a question was ignored | Its answer is unchanged, and counts as met |
| So it did for a table's row type | Those are not listed, and were mapped only towards the server | They are mapped both ways once they are registered |
| So it did on new connections, for a composite that was registered globally | Only questions with no other catalog were kept for the program | So is psycopg2's. psycopg 3 binds its own, and cannot be told from a driver that asks each time. |
| asyncpg then failed for good on a table's row with an enum, a regression of the third fix | Its answer had the session's numbers, but the row was not known to hold any | That answer also tells which unlisted types do (`soHasATablesRowThatItHasLearntThere`) |
| pgjdbc threw `Can't change resolved type`, and closed its connection | It declared a parameter by its first number, which was described by the one that it had looked up since | A declared number is given back (`aParameterIsDescribedByTheNumberThatItWasDeclaredWith`) |

Renumbering every type that the session has met was not built: a driver that reads a composite's fields from `pg_attribute` expects the store's numbers inside it.

## Test
`pgjdbcIsToldTheNumberThatItsSessionKnows`, `aRegisteredTypeKeepsItsNumberInsideTheValuesOfANewStatement`, `asyncpgsTreeOfTypesHasTheSessionsNumbers`,
`TypeNumbersTest.aTypeThatASessionHasOnlyRegisteredKeepsItsNumber`, `anApplicationsOwnQuestionGetsTheNumberThatSqlCanUse` and `theNumbersInsideAnonymousRecordsStayToo`.

## Cost
None known.
