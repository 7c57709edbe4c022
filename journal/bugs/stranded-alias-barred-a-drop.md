# On a full cluster, an alias that could not leave a layout kept it from being dropped
Status: fixed. Row: new, a regression that was never released. Checks: `search-stranded-alias-bars-rollback`

## Who found it
An independent tester (a model) of [the fix that keeps such aliases](alias-lost-in-rollback.md).

## How it showed
A rebuild had filled the disks, and had an alias whose filter reads a field that only it maps. `rollback --all` did not drop it, and so never freed the disks.

## Cause
Such an alias is kept on an index that is made for it, and a full cluster makes none.

## Fix
The alias then goes to the serving layout under a [`BlockingFilter`](aliases-barred-a-rollback.md): it shows nothing, takes no write, and carries its filter. `status` gives that filter with `alias_fails`, as it does for the stable alias.

## Test
`AliasesTest.onAClusterThatMakesNoIndexItIsKeptOnTheServingLayoutAndShowsNothing`, which failed without the fix.

## Cost
Such an alias loses its routing, and a search through it that matches nothing gets an empty 200.

## What failed on the way
Nothing.
