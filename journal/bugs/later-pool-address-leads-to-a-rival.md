# A pool's later address led to its former hosts

A model found this, in the part `stream-fixes`.

**How it showed.** The three hosts that an address named were replaced, and started their backups while the true hosts were paused. An app's new strand went to them, though its relay had the true hosts' records.

**Cause.** A record held only as many of the pool's first councils as fit in 800 bytes, which said nothing about a later address. A search also stopped at the first two relays that had any record, and those could be the rival's.

**Fix.** A pool's voter files every council in a record of its own, and its record of last resort names the newest. A search asks every relay. If some record names a council that the answering voters' line lacks, it reads that publisher's line, and believes only a step that a majority of a proved council has signed. That either proves a fork or leads on to newer voters.

| Option | Why not |
|---|---|
| Believe a record that claims a later council | Any holder of the address could stop the pool |
| Always read the whole line | An old address would cost hundreds of lookups, and time out on a slow link |
| Read a doubtful line from its start | A liar could file the true line again under many keys, with the same result |
| **Halve a doubtful line** | Chosen. It starts on the proved line and ends off it, so some step between leaves it |

A search's lookups no longer queue behind the node's others, which are many just when the hosts are silent. Old hosts that a recovery has frozen also went on answering the old address, and now don't.

Cost: a record at each relay for each of the pool's councils and voters. `create --pool` asks every relay of the address, and takes one to two seconds more while one is dead.

**Tests.** `TestALaterAddressLeadsToNoFormerHostsWhileOneRelayHasATrueRecord`, `TestALaterAddressLeadsToNoHostsThatFormerOnesAdmit`, `TestAPoolsFrozenHostsDoNotAnswerItsOldAddress`, `TestAFalseClaimOfLaterVotersStopsNoPool`, `TestAPoolsVoterFilesCouncilsOfEverySize`.
