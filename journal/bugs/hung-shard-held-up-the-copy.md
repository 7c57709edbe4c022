# A new shard that hung held up the copy to the others
Status: fixed.

## Who found it
A developer (a model), by reading.

## How it showed
A link's worker also brings each chunk to the other links of its old shard, and waited for each.

## Cause
A chunk's call has no time limit.

## Fix
A call for another link is given up after 3 s, and that link is left to its own worker for 30 s.

## Test
`CompanionsTest`.

## Cost
A link that is only slow then reads the old shard for itself.

## What failed on the way
Nothing.
