# `--monthly-traffic 1,5TB` was 15 TB

A model found it by reading.

**How it showed.** Any size or rate with a decimal comma was ten or a hundred times too large.

**Cause.** The library drops commas.

**Fix.** A comma is refused unless three digits follow.

**Cost.** None.

**Test.** `TestADecimalCommaMakesNoSizeTenTimesLarger`.
