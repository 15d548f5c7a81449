# Kept results went on showing a history that had been given up

A model found this, in the part `browser`.

**How it showed.** After the old history was chosen, fresh reads showed 7, and offline the kept result showed 500.

**Cause.** A read refreshed the kept results only if their position was lower. A recovered history's is far higher.

**Fix.** It refreshes them whenever the position differs. Dropping them at a move was the other choice, but that would miss a rollback, and records that are already astray.

**Cost.** A read that a live query has overtaken takes a second round trip.

**Test.** `TestAKeptResultAtAHigherPositionIsNotTakenForNewer`.
