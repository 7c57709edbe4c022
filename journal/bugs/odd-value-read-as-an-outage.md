# One odd value made the record API say that the shard is down
Status: fixed. Check: `field-curve-reads-as-outage`

## Who found it
An independent tester (a model). One of 20 PostGIS shapes was an arc, which GeoJSON cannot hold. A read of it, a `PATCH` of its name, and its whole page of a list got 503.

## Cause
An extension reports a bad value as `XX000`, and `tsvector` as a syntax error. We took those classes for the server's fault everywhere but in the search feed.

## Fix
`Errors` lists the codes that a value can cause, and the server's own messages among them, which come of a change to the catalog. The same list serves Java and SQL.

| Where | Now |
|---|---|
| A read or a write | 422, once the call has failed twice. A shared call is halved, so the others get their answers. |
| A list | An entry with the key and `unreadable`, also where the record's mapping fails |
| A `PUT` | It no longer needs the JSON of the value that it replaces. |
| A split's or a move's mapping | The record is a misfit. It used to fail the application's write, or stop the link. |
| The note of a misfit | It has the record's text where JSON fails. |

A move's readers do not take `XX000` for the record's. A record that cannot be read is sent without its contents, so one passing error could leave a write with one copy.
A `PATCH` that merges an object into such a value is refused. Merging it into nothing would have cleared a composite's other members.

## Cost
A subtransaction for each record of a list, which takes no transaction id. It was not timed. A fault of the server that is `XX000` twice running, with a message that is not listed, now shows as 422 with its words.

## Test
`OddValuesTest`, with a cast of its own in the place of PostGIS.
