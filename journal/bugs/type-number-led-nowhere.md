# After a handoff, a type's number led nowhere
Status: fixed, but for drivers that load all types ahead

## Who found it
Three independent testers (models). pgjdbc looked up an enum's old number in the new catalog, and threw. An array of a table's rows got "cache lookup failed". By reading, two types could get one number.
Django read `hstore` as a string on every connection that it opened after cutover.

## Cause
The port rewrote numbers only in descriptions and in `Parse`, and only those of the types that a store lists when a session enters it.

## Fix
- A question to `pg_type` about a number that the port has shown is asked about the present number. Such a driver learns types as it meets them, so it is shown their own numbers from then on.
- A type whose number the session knows as another's gets a free one. A driver that asks by an array cannot use that, so its session ends with `57P01`.
- For a number that the store does not list, the port asks the name before it leaves, and the new number when it arrives. To list every table's row type would add two entries for each table to every login.

Django looks `hstore` up once in a process. A first attempt only had `plan` warn of that. Now [a program keeps the number that it was told](../one-number-for-a-program.md).

asyncpg failed once on a composite that holds an enum, since the binary form has its fields' numbers. For a statement that another store described, the port now changes those in parameters and rows. One that it streams, from 16 kB up, passes unchanged.

## Test
`TypeNumbersTest`, and `GateTest.theFirstNumberThatAProgramWasToldIsKeptForItsRole`.
