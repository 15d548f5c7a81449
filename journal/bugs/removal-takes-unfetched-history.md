# Removing the other voters lost the history that a returning one had yet to fetch

A model found this by reading, as it listed [who holds a history](../changelog.md#keeping-it-on-a-majority).

**How it showed.** One of three voters was away while the log moved on, and came back by a copy. An admin removed the other two before it had fetched the records in between. Those positions gave `history_gone` from then on.

**Cause.** A voter that keeps its seat votes at once, and fills the gap in the background. A removal asked only whether some seat would stay.

**Fix.** Before a device asks to take anyone's storage, it asks the archives. If a leaver answers, some device that stays must say that it is current, and that it has no gap which another voter may yet fill. A gap that all have been asked for in vain doesn't count, or it would bar every removal. Nothing that the leaver says is used, so a thief can only withhold records, and erasing the history ends that.

**Cost.** With history on, such a change takes three more round trips, or 3 s if the leaver is dead. Two removals in the same moment both passed, until [the leader confirmed the check](../checks-name-their-state.md#two-removals-at-once).

**Test.** `TestTheLastHolderOfAStretchOfHistoryKeepsItsStorage`.
