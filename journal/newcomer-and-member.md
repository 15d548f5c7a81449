# A newcomer sets up a private circle, and a member tries its limits

A model that had read none of the code did both at 9dd2f20c, on loopback. It read the wallet's code only for the second part. No person has tried either.

## Following the manual

From a fresh clone it ran the demo, and then every command of the tutorial and *Going live*, with the program from the built Debian package, unpacked in a folder. All did what the pages say.
It also installed the program by `go install …@main`, with git pointed at a `file://` clone, and used that for the upgrade below. The manual gives no such way, since it names no public repository.

| Where it had to guess, or was stopped | The guide now |
|---|---|
| The wallet's links led to `wallet.example`, so a rehearsal never opened the wallet | Says how to serve it on loopback |
| The list for `--lost` was cut from `members` by column. With a member's second device, `recover` failed with `no member or device "added"` | Takes the ids by SQL |
| After a recovery it said to add hosts, but not how, and `recover` itself doesn't mention pools | Gives the command. With it, a confined member followed and paid |
| That member followed by `join ADDRESS`, and was told only that it was in the circle already and the link unused | Is as it was. The message now says that the device follows any recovery |

**Not tried:** systemd and the package's install scripts, certificates, alerts, and step 7's stopped host and relay.

## As a confined member

About 60 statements and commands were tried, and then the page in Chromium.

| Aim | Tried | Result |
|---|---|---|
| Read others' rows | Tables, write-only views, SQLite's own tables, pragmas, a `WITH` named as a table, change counters, ranges over `photo`, logs, exports and copies | Nothing shown. A payment's `seq` tells how many the circle has made, and `duplicate` that a guessed id exists, as [security](../docs/security.md#what-a-confined-member-sees) says |
| Spend others' credit | Odd types and collations, a `WITH` named `accounts`, links for another member | Refused |
| Pass the photo quota | Many photos in one statement, `OR FAIL` | Refused |
| Run script | Markup in a name, memo, post, message and title, and an SVG as a photo | Shown as text, and none ran |
| Take the room another way | 1,000 posts in each statement | **20 MB in 4 s, with no limit.** One statement also pushed all of another member's messages out of `my_dms`. There is now a daily allowance |
| Harm those who look | A PNG of 49 kB and 20,000 pixels a side | **Chromium took 1.5 GB more, with two wallets open.** A photo over 1,600 pixels a side is now never drawn |

The allowance only slows a flood: burying a member's messages takes five days, in which an admin can act. Payments got none, since a payroll may need thousands in a day. The wallet's README says so.

## An older circle

A circle was made by a54737ec and its own guide. Until the hosts were upgraded, `migrate` was refused with a clear reason. Afterwards an invitation and a spare link from before both gave confined devices, and no file of an upgraded member held another's memo.
A computer that stays on the old program keeps its old copy, and the old guide's payment is refused, since it reads `strand_members`. The wallet's README now says both.
