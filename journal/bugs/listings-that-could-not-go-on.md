# A listing could not get past a link's range, a large record or a long key
Status: fixed. Checks: `client-list-fails-in-range-reshard`

## Who found it
An independent tester (a model) of the clients found the first. The manual admitted the second, and the third was known from reading.

## How it showed
- During a move of 2 million records to shards placed by `ranges`, the page after a link's last record got 503 on every try.
- A record of over 9 MiB gave its page 502, and there was no way past it.
- A key that PostgreSQL can index only because it compresses gave a cursor that no URL may hold, and so 414.

## Cause
A page had only two answers, records or the shard's end. So the agent built and threw away every record of the other links within one request, and each retry began again.
Nor could it say "there is a record here that I cannot give". A cursor held its key as plain JSON.

## Fix
- `list` leaves out other links' keys before it builds anything. After 100,000 of them it answers with the key that it has reached, and the router ends the page there.
- A record that no reply can hold comes as its key and version, with `error`. That also covers one with bytes that are not UTF-8. A large record comes in a reply of its own.
- A router says in its request that it knows these answers, so an earlier one gets what it got before.
- A cursor of over 4 KiB is deflated.

## Test
`LargeRecordTest.aListingNamesWhatNoReplyCanHoldAndGoesOn` and `aLinksListingSaysHowFarItHasPassedOverTheOthersRecords`, and in `ListingTest`
`aRecordThatNoReplyCanHoldIsNamedAndWhatWasPassedOverIsNotLookedAtAgain` and `theCursorOfAVeryLongKeyFitsInAUrl`.

## Cost
During such a move a listing has one empty page for each 100,000 records of other links. An earlier router takes a deflated cursor for a bad one.

## What failed on the way
`"record": null` was dropped on paper, as was a list of such keys beside the page: a client that knows neither could take the listing for complete.
