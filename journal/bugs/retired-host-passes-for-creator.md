# Guests that a retired host moved counted as its own

A model found this, in the part `pools`.

**How it showed.** A keeper removed three hosts. Their replacements stored the strand of a creator that they had barred, and named an old host as each guest's creator.

**Cause.** A host believed a named creator only from a host in the pool's table, though a removed one goes on moving its guests.

**Fix.** It also believes a device that the pool's roster knows as a former host, or as a present keeper. Recording the creator in the guest's roster was dropped, since a creator that leads its strand could write any name there.

**Cost.** A former host can charge a strand to another creator, as a present one can.

**Test.** `TestGuestsKeepTheirCreatorsWhenARetiredHostMovesThem`.
