# A named role could plant a function that runs as ours
Status: fixed. Checks: `loss-named-role-on-search-path`

## Cause
`adopt` refused a schema on our search path in which every role may create. Of a named role only `doctor` warned, on the guess that somebody had chosen to trust it.
A named role that may create a schema which the path names, such as `"$user"`, was not noticed at all.

## Fix
All are refused alike, and the two levels of exposure are gone. The schema's owner can declare a role trusted in the schema's comment, which that role cannot write.
A field of the dataset's file was rejected: a move's new store has no such file, and `plan` would have needed it stored.

## Test
Two cases of `OrdinaryRoleTest.aSearchPathThatOthersCanWriteIsRefused`, and `aSchemasOwnerMayDeclareARoleTrusted`. All failed before.
