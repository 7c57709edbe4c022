# The generated functions kept a default or a name that had changed
Status: partly fixed. Row: R5. Checks: `write-defaults-not-followed` `user-adopted-enum-swap` `write-type-renamed`

## Who found it
An independent tester (a model) of writes. The enum came from real work: it is how migration tools take a value out of one.

## How it showed
With no migration, a PUT still stored a domain's old default 20 s after it had changed, and failed once an identity's sequence was renamed. After a column got a new enum under
the old one's name, every request failed under a healthy `status`. During a retype, renaming an enum made all plain SQL writes fail.

## Cause
The functions have types and defaults in their text. They were made again only when a column's own definition read differently, and never in a migration. None of the first three
changes shows there.

## Fix
Each generation of functions notes every column's type, that type's name, and any default that comes from a domain or an identity (spellings.sql). A difference makes the shard
outdated. With no migration the functions are made again. In a migration within one store they are too, unless a column has also been added, renamed or retyped, which new
functions would hide.

## Test
`SpellingsTest`.

## Cost
One more catalog query in each look. In a migration, the new functions may cost a verification. Not measured.

## What failed on the way
Two cases are left. Between a type's rename and the next look, writes of a migration still fail, loudly. And in a move a rename is not followed, because the design names the type for
the other store: it must be undone.

Casts that name no type would close the first gap. They were only surveyed: the names are also in the column lists of `jsonb_to_record`, in defaults and in conversions, where no
stand-in is possible. A domain of ours as an alias would lose an enum's operators.
