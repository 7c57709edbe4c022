# A trigger that came during a split was not asked about
`plan` and `amend` ask about triggers that may read a layout while it lags within a statement. Such a trigger can stand on any table that a
foreign key's action ties to the dataset. One that was added later, outside the dataset, changed none of the dataset's facts, so nothing
called for `amend`, and cutover passed.

| Option | |
|---|---|
| Make the tied tables' triggers facts | Every trigger there would call for `amend` and a new verdict, though few read the dataset. Not built. |
| Ask at each look | What lags is worked out once, and kept with the functions. Most plans have no lag, and pay one catalog lookup. Built. |

The fault holds up cutover and contract. It cannot keep the trigger from running meanwhile.
