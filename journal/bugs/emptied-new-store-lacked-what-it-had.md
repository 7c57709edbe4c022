# An emptied new store was never filled again
Status: fixed. Found by torture's seed 65269.

A move went back to the server that it had come from, where the tables' trigger functions still stood. The design made only what the new store lacked when it was planned.
That store then lost its disk, and making the tables failed for good with `function public.revise() does not exist`. No write was lost, but none was acknowledged either.
`status` showed only the writers' error, which named a schema of ours.

The design now also holds each object that was there, behind a check that it still is. Planning again at that moment was the other way, but the design is fixed in the controllers' log,
and every agent must build the same store from it. `status` adds a failing step's error to the writers', which matters for what cannot be carried, such as a role or an extension.

`EmptiedNewStoreTest` holds the first change. The second has no test.
