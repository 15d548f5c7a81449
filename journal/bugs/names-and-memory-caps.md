# Joiners in names, an old table of lookalikes, and unseen caps on memory

A model found all three on real processes. They are fixed.

**Joiners.** `unicode.IsPrint` excludes U+200C and U+200D, so ordinary Persian and Sinhala names were refused. One may now follow any visible character, even at the end, as in Malayalam. The test for lookalikes already ignored them. (`TestANameMayHaveJoinersInsideIt`)

**Lookalikes.** The library's table was Unicode 13's, and let "Ali" be spelt with U+04CF. go.mau.fi/util keeps its own current, and replaces it. Its table is code and not data, so the browser's module grows by 403 kB, or 92 kB compressed. Generating a compact table here would avoid that, but be ours to keep. (`TestNoNameCanPassForAnother`)

**Memory.** Under a cap of 512 MiB, twelve large reads peaked at over 800 MiB if the cap was in `memory.high`, on a hidden parent group, or lowered after the start. They now peak at 311 to 332 MiB.
The limit is read again when a claim grows, at most once a second, so an idle node needs no timer. What a replica or voter derives from it is still fixed at the start, since a voter advertises that. (`TestTheLimitIsTheLeastThatTheSystemNames`, `TestABudgetFollowsItsLimit`)
