# Founding and finding strands from a browser

A browser could only join. So every circle needed somebody's computer to start it, a lost browser needed an address for each of its circles, and each circle ran a worker of its own.

## Founding

**Decision:** a pool's host writes the first state, with the browser as the admin and itself as a host that the pool has chosen. The pool's ordinary repair then finishes whatever is cut short.

| Option | Why not, or why |
|---|---|
| The browser founds the strand and uploads it | It has no SQLite |
| The host founds it as the admin, invites the browser, and steps down | A crash between those leaves a host as an admin |
| A first state with an open invitation for the admin | An invitation needs an issuer who may grant what it gives, so that would be a special case in every redemption |
| **The browser is in the first state** | It chooses the first council's salt, so it knows the id and can sign its consent in the request. Its join is then the one by which any member resumes |

The salt follows from the device's key and the strand's name, and the device records which host it has asked. So a repeat finds the same strand. If that host has failed meanwhile, another founds a second, and the first stays as an empty guest.

Each device in a browser has its own key, so a limit for each creator would have limited nothing. A site therefore has one more key, which only signs these requests. Anyone can clear a site's data, as they can make a new folder.

**The first version asked only the founding host.** In a test of those limits, a host with room founded a strand that the other two refused, and the call succeeded with one copy. Now three must be willing, unless the rest are merely silent.

## One worker

Each device keeps its own lock, channel, database and fence, so tabs of earlier releases and their data need no change. Only the program is shared, by the devices that one tab runs. One lock for the whole site would have saved more with several tabs, and was not built: an old tab would not have known of it.

Ending a worker used to stop its device. Now the worker closes the device's database, sockets and channels, and the program frees the rest.

The page's process, in MB of anonymous memory, 3 s after each device had joined, watched and written once. Three runs each agreed within 1 MB:

| Strands | a54737ec | One worker |
|---|---|---|
| 1 | 112 | 119 |
| 5 | 323 | 131 |

The aim for five was under 130. Collecting garbage four times as often, from the second device on, changed nothing.

The process's mappings later showed why. Beside the program's 19 MB there were two more, with exactly the sizes of its code and data sections: what V8 had buffered while it compiled the stream. One run each:

| The worker | 1 strand | 5 |
|---|--:|--:|
| Compiles the stream | 120 | 132 |
| **Downloads the program, and then compiles it** | 101 | 113 |
| The same, and detaches its buffer at once | 101 | 113 |

I expected that to delay the start. These are the means of four runs of `web/check.sh budgets` each, in turn, on three cores of a machine whose load was about 90:

| Build | First visit, s; MB | Later visit, s; MB |
|---|---|---|
| The wallet with one query, streaming | 7.9; 159 | 3.6; 159 |
| [The private wallet](wallet.md#privacy-and-a-marketplace), streaming | 8.2; 161 | 4.0; 158 |
| The same, downloading first | 8.4; 142 | 3.9; 120 |

Runs of one build differ by up to 0.6 s. Three earlier pairs, while the machine was busier, had 9.2 against 9.5 s and 4.4 against 4.9, so a cost of a few tenths is not ruled out. The private wallet was slower than the earlier one in seven visits of eight, by 0.3 s on average.

## Left open

- A device remembers a pool's later voters only in its own records, and each creation has a new device. So a browser trusts an old address as far as a new phone does.
- A browser makes only keys that can't `recover`.

## What a second reader broke

All were in the wallet, for a tab that closes halfway.

- A paper key was enrolled only once its dialog was closed. A member who wrote it down and closed the tab had a key that didn't work. It is now enrolled while it is shown, and the dialog says when it works.
- Once a return had reached one circle, a reload hid the form for the key, so the lost wallet went on paying in the rest. The form now stays until a return has finished.
- A circle that lacked its migration only showed an error. Its founder's wallet now finishes it.
- A circle that was started while the page was still opening could be opened twice, which cut short the naming of its device.
