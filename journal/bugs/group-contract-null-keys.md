# A group's contract stuck on null values
A move's contract drops no table that has a row with a null record key, since such a row is in no record and was never copied. A group knows a row of
a table with no key by its columns, which may be null, and does copy it. The check still applied, and for a whole database no gate had asked, so the contract
stuck after it could no longer be rolled back. A group now has no such check.
