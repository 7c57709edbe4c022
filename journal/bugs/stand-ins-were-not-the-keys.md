# After cutover, triggers did not do what the foreign keys would
Status: fixed. Found by two independent testers (models), who gave the same transactions to the SQL port and to a plain database.

## How it showed
| Check | After cutover |
|---|---|
| `twin-restricted-delete-goes-through` | A `DELETE` that a `RESTRICT` key forbids was acknowledged, and both stores lost the protected rows. |
| `twin-cascades-run-in-another-order` | Cascades ran depth first and by name, and deleted a row that `SET NULL` keeps. |
| `twin-cascade-compares-keys-otherwise` | A cascade compared with a bare `=`, and took another parent's children. |
| `twin-partitioned-parent-keeps-children` | A partitioned parent had no cascade. |
| `twin-cascade-cannot-change-partition` | A cascade could not move a row to another partition. |
| `twin-deferred-key-does-not-exist` | `SET CONSTRAINTS` did not find the key. |
| `group-cascade-triggers-lose-session` | A child's triggers ran as our role, under our search path. |

## Cause
The new store got the keys between records only at contract. Until then our triggers ran their actions, and the old store checked each statement's net rows, in which a parent and its protected children go together.

## Fix
The new store has [the real keys](../real-keys-in-the-new-store.md) whenever it serves (move_keys.sql). The triggers have gone, and with them the refusal of a trigger that reads `pg_trigger_depth()`.
The upgrade gives the keys to a store that is cut over already. It cannot bring back rows that were deleted before.

Two relatives were mended too. The new store's keys were made in the order of their names, so they acted in another order even after contract.
And in a canary a write failed if a key's action reached the other store's record; such a canary is now refused.

## Test
`LateKeysTest`

## Cost
Writes in the new store pay for the keys' checks from cutover on. Cutover scans a partitioned table that has a key, before it closes anything, and may wait for a direct reader of the new store.
