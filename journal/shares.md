# Keeping one member from filling a strand

A strand stops growing at 8 GiB. Any member could take it there, and so stop everyone's writes. One who could only read could too, since a keyed batch's results are stored for 30 days.

| Option | Why not, or why |
|---|---|
| Equal shares of the limit | One server that writes for 60 members would get 136 MB |
| A quota that an admin sets | The default would be as before |
| Count each member's bytes, less what is deleted | Nobody knows whose rows a delete removes. A member whose rows an admin prunes would run out in a small strand |
| **Count the pages by which each member's transactions extend the file, and allow no more than is then left** | The counts never add up to more than the file, so nothing binds below 4 GiB. It is the engine's limit on size, set for each transaction |

The first greedy member gets half, the next a quarter, and so on. Freed pages are anyone's, so a delete cures everyone, as it does at the limit.
An admin has no share, and so no row. A member's count is a row beside the sessions, and changes only when the file grows.

Verdicts must be stored even when the transaction is refused for its size, so they can't be under the same limit. Beyond its share a member gets 64 MiB for them. After that its
transactions are refused with no verdict, so a queued write waits, until there are free pages.

The price: a strand whose only writer is not an admin stops at 4 GiB. And whoever may invite can make new members, each with half of what is left, in plain sight.

## Other defaults that a rereading of the manual changed

| It said | Now |
|---|---|
| A later member can fetch deleted rows from the voters' logs | The roster has the log index at which each device joined, and nothing earlier is served to it |
| After a sole voter's clock has run ahead, new invitations last until real time catches up | While the strand's time stands still, they also expire by the voters' clocks. The first version used only those, and the simulation found that correcting a slow clock then killed fresh links |
| Change the token if the port was found taken | The node does, unless its port is fixed |
| Own commits are remembered only until the node restarts | They are saved when it stops or is suspended. Covering a crash too would put a sync in every payment |

Left as it was: a leader with no room for temporary files rejects the transaction that needs them. Refusing it with no verdict would block that device's outbox for as long as the leader lacks the room.
