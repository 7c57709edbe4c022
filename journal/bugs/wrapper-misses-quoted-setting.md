# A setting that was made with quotes did not follow a cutover
Status: fixed. Row: new. Checks: `client-wrapper-quoted-setting-lost` `client-wrapper-long-setting-name-lost`

## Who found it
An independent tester (a model) of the clients.

## How it showed
After `"pg_catalog"."set_config"(...)`, or a function with `EXECUTE format($q$SET ...$q$)`, a connection lost its tenant at a cutover, and stored rows with none. The second was a regression. `SET SESSION request.jwt.claim.sub` was lost too.

## Cause
Patterns matched only the bare word, and took only a single quote for the start of a statement in a string. Only the first eight words of a statement were read, and each dot is one.

## Fix
`SettingNames` takes literal names from the tokens, so quotes, comments and letters beyond ASCII do not matter. A body is read both with and without its dollar quotes, and a `SET` to its end.

## Test
Six more cases of `PooledSessionsTest`, all of which failed without it.

## Cost
None measured.

## What failed on the way
Nothing.
