# A key used while the strand's time lagged was forgotten, and paid twice

A model found this, in the part `core`.

**How it showed.** A strand had been idle for 31 days, one voter's clock was slow and another voter was away. A keyed payment committed. When the third voter returned, its repeat committed too.

**Cause.** A key was dated by the strand's time, which is a lower bound, and swept by the same clock once that had jumped to the truth.

**Fix.** A key is dated by the voters' upper bound, and swept by the lower. A fast clock can then only keep a key longer. The sweep looks at the two oldest rows, so one that is dated in the future is moved to the back, or it would have kept every later key too. Dating such a row afresh was the other option, but the clock that says so may be the slow one.

**Cost.** One more statement for each key that is stored.

**Test.** `TestAKeyLastsThoughTheStrandsTimeLaggedWhenItWasUsed` and `TestKeysDatedByAFastClockDoNotKeepLaterOnes` in `node`.
