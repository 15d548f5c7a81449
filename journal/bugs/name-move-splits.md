# Moving a relay under its name split a strand for five minutes

A model found this, in the part `operator`.

**How it showed.** A relay's name was pointed at a copy while the old one ran. A phone that started then got `no_quorum` for up to 290 s.

**Cause.** The voters trusted the name's old IP address for five minutes, and nothing tells them that callers are elsewhere.

**Fix.** Storage devices look a name up again after 20 s. So does any device once the relay has said that a peer is absent, which is how one that stayed behind finds out. The script now ends in under a minute.

**Cost.** A storage device makes two or three look-ups a minute for each named relay. An idle phone makes no more than before. A resolver's own cache adds to the time.

**Test.** `TestANameIsSoonLookedUpAgainByStorageOrOnceAPeerIsMissed`.
