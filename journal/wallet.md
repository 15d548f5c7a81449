# The wallet example

Used as a member would, for more than a few minutes, the example failed in ways that its one browser test could not see.

| Fault | Cause | Options, and the choice |
|---|---|---|
| A second payment went to someone else | Clearing the form selected the first member | The payee now stays, starts empty, and empties if they leave |
| With six tabs open, no tab could pay | Browsers allow six HTTP/1.1 connections to a site, and each stream of events held one | Closing hidden tabs' streams fails with six windows. Electing one tab to listen needs a second protocol between tabs. HTTP/2 needs a certificate. **A WebSocket** is outside the limit, and costs a reconnection loop |
| An open page died with a restart | The port and the secret path were new each time | **Both are saved.** If the port has been taken, both change, since its taker may have been sent the secret |
| The focus was lost every 2 s | Each event rebuilt every list, and a disabled button drops the focus | **Rows have ids, and only changed ones are replaced.** A busy form is marked, not disabled |
| History ended at 50 payments | One fixed `LIMIT` | A growing limit makes each commit cost the whole history. Merging pages in the browser leaves gaps after a disconnection. **The live query takes a cursor**, so any page costs the same and is one snapshot |
| A decline was below a phone's screen | It was only in the list | It also floats above the page until it is dismissed |

Only the chosen options were built. Each has a test in Chromium.

## A second trial

| Fault | Choice |
|---|---|
| An admin let a member back in, and the lost phone went on paying | **The lost wallets are removed first,** after a list of them. To leave that to the member would depend on their telling like devices apart, while a thief could remove theirs |
| A founder removed her computer, which was shown as "Another wallet" | Rows have names, which `members()` gives, since no table has them. Removing the last admin's device with a copy is warned of |
| With no network, a wipe went unnoticed, since the device could not start again to say so | The page keeps a mark in `localStorage`, which the wipe takes too |

A page shows one circle, which its address names. Changing circle loads the page again, so no state can pass from one to another.

## Privacy and a marketplace

The wallet watched one JSON value with every member's balance and everyone's payments, so it needed `read`, and any payment changed it for all.

| Question | Choice, and what lost |
|---|---|
| One query, or several | **Six.** One would run again for every member after any post or listing. The balance and the payments stay in one, so that they agree. An admin watches only the 20 accounts on its screen |
| Others can make a member's view pass its 64 MiB, by sending it messages | **The views end at the latest 1,000 messages and 10,000 payments.** To delete older rows would lose them. Payments and messages are separate queries, so neither can stop the other |
| Earlier circles came from a script, and count no migration | **The first migration is that script, with `IF NOT EXISTS`.** To drop and remake its triggers would undo a community's own rules. So such a circle doesn't gain the check `bad_text` either |
| A member's page is updated before its circle | **It falls back on the last release's query, letter for letter,** whose kept result then also shows offline. That is forgotten once the views answer |
| Who migrates | **An admin, after a question,** since members' computers then delete their copies |
| Listings and the outbox | **They skip it,** or a photo would hold up the payments behind it |

Only the chosen options were built. With 2,000 names, 2,000 listings and 50,000 payments, 20 payments of others and one of its own cost a wallet 349 and 701 bytes in two runs of `web/check.sh market`. The other members there are rows of a view. `strandlab market` has real ones, with a simpler schema.

A rejection stays under its key. So a listing that was refused for want of room would have been refused again after a withdrawal, and the form now takes a new key.
