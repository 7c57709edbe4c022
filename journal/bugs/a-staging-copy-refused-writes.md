# A staging copy refused every write
Status: fixed. Check: `user-staging-copy-refuses-writes`, once it runs the statement

A dump from during a move has the move's fences, which are valid in no other database. That must stay so: the copy cannot tell staging from a store that has been restored, and that one lacks acknowledged writes.
But nothing said how to get out. Dropping our schemas by hand leaves the sequences capped.

The refusal's hint now names `free_this_copy()` wherever the database has come from a dump. It does what the move's end would, drops our schemas, and refuses where a fence is valid.

Test: `StagingCopyTest`, which compares the freed copy's schema with one that was never adopted.
