# A slow login made a plan ask for a setting that it could have read
Status: changed, but the cause is not proved.

## Who found it
`ConversionTest.andUnderTlsWithTheServerStillChecked`, twice, on a machine with a load over 100.

## How it showed
The login that reads the server's own `TimeZone` gave nothing. `plan --alter` would then be refused with `setting_needed`.

## Cause
By reading, since the error is not kept: that login has one try, and took the pools' limits of 2 and 3 s. The first TLS handshake of a starved process can take longer.

## Fix
It has 30 s.

## Test
None makes a login slow.

## Cost
A server that hangs just then holds the plan up for that long.
