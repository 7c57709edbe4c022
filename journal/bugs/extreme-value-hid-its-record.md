# A very long or deep value hid its whole record from searches
Status: fixed. Check: `index-extreme-value-hides-record`

## Who found it
An independent tester (a model).

## How it showed
A record with a numeric of 1,200 digits, a JSON key of 60,000 characters or JSON of 1,100 levels was found by no search. A milder value that the index rejects loses only its own field.

## Cause
`Shortening` read the document with the limits of our own messages, took the parser's refusal for the end of its options, and sent a tombstone. The look for our own field in a document gave up in the same way.

## Fix
Both stream through `Json.OF_USERS`, which has no limit, and the copy keeps its own stack. Replies keep their limits, which are no narrower than OpenSearch's own defaults.

## Test
`IndexCourierTest.howeverExtremeThatValueIs`.

## Cost
None known. A search still misses the rejected value itself: the index cannot hold it, and failing the write would make a valid one fail.
