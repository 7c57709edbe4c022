# A cutover changed settings, roles' rights and letter case
Status: fixed up to cutover. Checks: `field-role-settings-stay-behind`, `group-role-settings-left-behind`, `field-database-setting-undone-by-cutover`, `group-later-database-settings-lost`, `field-move-changes-letter-case`

## Who found it
Independent testers (models). After cutover inserts went to another schema's table, local times were stored 9 hours off, and a unique index on `lower()` took a duplicate.

## Cause
Three lists each knew a part of what does not move. None had a role's own settings, memberships or `LC_CTYPE`. Two were asked only by `plan`, and one of those only what the new store lacked.

## Fix
One description, `environment.sql`, and one comparison in both directions, `Environment`. [The decision](../one-environment.md) has the options and costs.

An independent tester (a model) then found that a role which holds no right, and which a view asks about, was left out. Any membership of a role with rights now counts, and so does a server's own language of text search.

**Left open:** a rollback does not ask, since nothing may bar it and our role cannot alter others. The port refuses such changes after cutover, so this takes SQL that bypasses it.

## Test
`EnvironmentsTest`. It also runs each blocker's advice, and sees the blocker go.
