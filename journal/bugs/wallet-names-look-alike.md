# Two members' names could look the same

A model found this, in the part `wallet`.

**How it showed.** `José` was admitted twice, with its accent encoded in two ways, and so was `Ben` with a blank Braille cell after it. Payers and `remove` could pick the wrong one.

**Cause.** The roster compared names only by folding their case.

**Fix.** The leader refuses a name whose skeleton, by Unicode's TR39 and without what can't be seen, is that of a member or an open invitation. Names that already clash stay. Either of them finds nobody, so the admin gives an id, and the wallet adds part of the id to both.

A name still finds a member only if it is the same but for case and encoding. Finding by skeleton would let `remove Arnie` remove Amie. Skeletons are compared as written and of the lower-case names. Folding the skeletons themselves would make Ian and Lan one name.

A model then got a lunate sigma and a dotted `i` past it, in the part `browser-fixes`. It also found that two open links of the last release, with names that look alike, barred each other. A name that a link has promised is now held only to the old rule.

**Cost.** A table of Unicode 13's confusable characters, and two skeletons for each member at a join. `Arnie` can't join a strand that has `Amie`.

**Test.** `TestNoNameCanPassForAnother`, `TestLinksThatPromisedNamesWhichLookAlikeStillWork` and `TestNamesThatAlreadyLookAlikeFindNobody`.
