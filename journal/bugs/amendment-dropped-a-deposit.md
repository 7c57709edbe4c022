# An amendment dropped a deposit
Status: fixed.

## How it showed
By reading. A deposit is records as text, which goes by position, so the functions of a later amendment threw its parts away and counted on the old store to deposit them again.
If the old store was restored just then, the readmit gave it back only what had landed: 1,000 of a transaction's 2,500 rows in the test.

A relative turned up beside it. The note that a thinned outbox has lost its ties lay among the functions, and went with them. The backlog then travelled in parts.

## Options
| Option | Verdict |
|---|---|
| Widen the deposited text, as is done for misfits | Not built. It would rewrite a million rows under the lock, and needs one way for layouts and another for groups. |
| Have the amendment wait for the courier | The courier needs the old store, and a readmit needs both stores at one amendment, so each could wait for the other. |
| **The new store lands its deposits itself, first** | Chosen. It needs no other store and no valid fence, since a deposit has passed the fence. One that comes in between sends the step round again. |

## Tests
`DepositTest`
