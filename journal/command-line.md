# The command line

**Commands are clients of the HTTP API.** Opening the data folder directly would need no running node, but a folder has one owner, and the API has to
offer everything anyway. The cost is one more way to lose an answer: if the node dies under a write, the command says `unknown_outcome`, never a plain failure.

**The shell remembers that it is in a transaction.** Following the server's autocommit state would be simpler. But after `OR ROLLBACK` or an expired stream,
the rest of a pasted transaction would then commit statement by statement. The shell stays in the failed transaction until `COMMIT` or `ROLLBACK`.

**QR codes use capitals.** A link with two relays and three voters is about 520 characters. As bytes, its code was 89 columns wide, too wide for a default terminal.
Links ignore case, and capitals use QR's 5.5-bit mode: 73 columns. `zbarimg` read that code back, and the result joined.

**Empty arguments are wrong usage.** `strandline sql "$UNSET" …` first failed with "no route POST /v1/strands/sql": the empty path segment was cleaned away,
and the request went somewhere else. `.` and `..` did the same.

**`dev` takes ports below 32,000.** A killed node must come back on its ports. A port that the system chose is in the range that outgoing connections draw from,
so any of them could take it meanwhile.

**The manual is a test.** The `console` blocks of the tutorial and the operations page are typed into a shell and compared with what they show. That found a
real hazard in the first draft, which restored one voter and at once lost another: the restored one was `ready` but did not vote yet, so the majority was gone.
The page now says what to wait for.
