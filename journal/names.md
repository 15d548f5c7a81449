# Changing and erasing names, and telling hosts from people

A model that tried the product as a new user could not answer a data-protection officer: a former member's name, and its phone's, stayed for every later member to read. It also gave three servers credit, with `INSERT … SELECT id FROM strand_members`.

## Who may rename

A member may rename itself, since otherwise every typing mistake needs an admin. Two cases do need one. Others may go on paying a former member's name. And a confined member could learn who else is there, by trying names until one is refused.

A name that its owner has just given up is free for anyone. Keeping old names to prevent that would keep what a renaming may be meant to remove, so the manual says to store ids.

A second reader checked what keys on names. `strand_member()` is the id, and so are the wallet's accounts and the manual's views, so a name's next holder gets no balance or private row. It does get what is later paid or granted *by name*. Members called `host-…` under a54737ec, and a link that promised such a name, worked after an upgrade.

The name was also in `strand_invitations`, in the link that was used and in any that was revoked before. `TestErasedNamesAreInNoPageOfTheStrand` searches every page, and not the tables.

## Hosts

| Option | Why not, or why |
|---|---|
| A column `host` | It makes that word ambiguous in every query that joins `strand_devices` |
| A column of another name | It changes `SELECT *` in existing views and triggers. An old strand would gain it as its level rises, which takes no position, so one position would show two states, also to the change feed |
| A word in `can` | Earlier releases parse that column, and would stop at it |
| **Keep the prefix `host-` for hosts** | Every release has named hosts so. It needs no migration, and the same SQL works on devices of any release |

These were reasoned, and only the last was built. What it leaves: a person who took such a name under an earlier release keeps it until an admin renames them.

## Left open

Nothing trims a log on request, so an erased name has no date by which it leaves the disks of an idle strand.
