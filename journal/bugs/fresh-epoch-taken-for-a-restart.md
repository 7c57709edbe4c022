# An added column stopped searches, as if the server had restarted
Status: fixed.

## How it showed
`SearchSourceIT.whatChangesNoDocumentHasNothingReadAgain` failed in one run of CI, after passing in a dozen. With a random pause of up to 1.5 s before each of its statements, it failed 4 times of 4.
So it had passed only by ending before the agent had made the functions for the new column.

## Cause
Records with a new field need a fresh epoch, so that no earlier ETag matches. The shard asked for one by deleting its row of `boot`, and got a new token, exactly as after a restart.
The index saw the token change, refused searches, and compared its latest documents again. A look that ran while the row was gone also failed with `NoSuchElementException`.

## Fix
The shard now changes only the end of its token. Whoever fences compares whole tokens, as before. The index compares the stems, which change at a restart or a restore alone.

## Other ways
Writing the new token into each layout's source would have had the dataset's functions know of the feed, and lock its rows. Comparing the server's start time would miss a restore from a dump.

Our first guesses were a deadlock with the new functions, and a suspension on the busy machine. Neither was it.

## Test
The same one, which now waits for the fresh epoch before its last search.
