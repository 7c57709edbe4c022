# A value meant something else on the new release, and verification agreed
Status: fixed. Checks: `server-longest-interval-becomes-infinite`

## How it showed
A move from release 15 to 18 was verified and contracted, and the longest interval had become `infinity`.

## Cause
The digests differed, as they should. The closer look then had the new store read the old one's text, and compare that with its own row. Both had gone through the same misreading, so they were equal.
Reading back after a landing is blind in the same way.

## Options
| Option | Verdict |
|---|---|
| Refuse that one value | The next release may bring another. |
| Compare in both directions | It covers verification, but not a write that comes after the verdict. |
| The reader must write the record as it came | Taken. Both stores write under the same settings. Otherwise it is a misfit, kept as it came, and sent back so. |

The copy does not pay for this, since verification follows it. Each landed record is written out once more, which was not measured.
If a release ever spells a value otherwise and means the same, its records will be misfits. That errs on the safe side.

## Test
`MisreadValuesTest` respells a parcel, since the suite's servers have one release. The check uses two.
