# Moving a relay with no gap split its strands

A model found this, in the part `network`.

**How it showed.** The relay's folder was copied to a new address, and the admin listed that while the old copy ran. A phone that restarted got `no_quorum`.

**Cause.** A device had one connection for each relay's key, which stayed wherever it worked. So the voter was at the old copy and the phone at the new.

**Fix.** A device tries each other address that it needs, by a connection that reserves nothing. If another run of the relay answers there, it keeps a connection to each copy. A name is looked up again every five minutes.

"Move once the listed address answers" was the first plan. But a host with one guest at each address can't move for both, and whoever moves first is cut off from the rest.
Nor can each address simply have its own connection: two that lead to one relay would displace each other, which is how a clone shows.

Reading the code showed another fault. A record was withdrawn at the old address and filed at the new, and when both led to one relay the withdrawal could come last.

The seeded test then found four faults in the fix: a hint at the second copy was never searched, records that were being filed as a device changed copies went to the old one, a device stayed at a copy that had retired, and a retired relay went on naming a connection that had been replaced, which raised a false alarm of a clone.

**Cost.** A dead address that is still listed, or given by `--relay`, is tried once a minute. Two copies behind one name could still [split a strand for five minutes](name-move-splits.md).

**Many copies.** A commit once took 19 s after a further move, while three copies ran. That has not repeated: none took over 3 s in 310 seeded histories of five to seven moves, nor over 1 s in 96 moves on real processes, with up to nine copies running and devices restarting.

**Test.** `TestAStrandStaysWholeWhileTwoCopiesOfItsRelayRun` and `TestADeviceLeavesARetiredCopyOfARelayForOneThatServes` in `node`, `TestAConnectionFollowsItsRelaysName` and `TestARetiredRelayLeadsToItsSuccessorsPresentConnection` in `relayconn`, and `TestARecordIsNotWithdrawnFromARelayThatHasOnlyChangedItsAddress` in `rendezvous`.
