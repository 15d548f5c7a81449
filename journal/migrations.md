# Roles, and migrations that need no admin

**Problem.** A model that played an app's publisher could migrate 2,000 circles only from a device that was admin of them all. It then needed a `grant` for each member of each, and a circle's default rights could never change.

**Decision.** A role is copied into its holders' rows. A migration travels as signed text, and `user_version` counts those that have run. The options below were weighed by reasoning, and only the chosen ones were built.

## Who has a role

| Option | Why not |
|---|---|
| A column in `strand_members` | `role` would become ambiguous in applications' joins, and `SELECT *` would change |
| Look the role up at each check | Triggers read `strand_members.can`, and would see old rights |
| Whoever holds a role's capabilities has it | An auditor who was given `read` would gain `write` along with the members. So would every host |
| A table in every strand, filled by a migration | It costs each small strand a page and a longer schema, for something that most never use |
| **Imply it until that would first be wrong, and then make the table** | Chosen. Older strands need no migration either |

A seeded test keeps everyone's role outright, and compares. A change of a role rewrites one row for each holder.

## What says that a migration has run

A table of the application's could be emptied by any member with `write`, who could then run a signed "give everyone 100" again. A count in the roster would not go back with a restore, so the tables would lack what it claimed.
`user_version` needs `schema` to change, and goes with exports and restores. It has 32 bits, so it can't hold a timestamp, and Drizzle numbers from 0. So it counts files.

A count alone goes wrong silently if a file is deleted or inserted. The roster therefore keeps the last file's number, and the device compares. We keep no digest of the text: a comment that was tidied would stop a whole fleet.

## What is signed

Signing the compiled program would have kept the leader simpler. But any later change in how scripts are split would void every signature that has shipped. So the leader compiles the text.
The signature is a comment in the file, so that it can't be left behind, and it ignores line ends, since Git changes those on Windows.

The leader checks the turn and the key again after a slow migration's trial. It checks the roles before the SQL runs, so nothing can refuse the second half of the commit.
A migration can grant only rights to single tables. Its key could rewrite those anyway, but it can't make an admin who would outlast it.

A review found that a member could invite to any role whose rights it then held, and the newcomer gained whatever that role later did. It can now name only its own role or the default.
