# A browser over its quota stopped reading

A model found this, in the part `devices`.

**How it showed.** A minute after the site went over its quota, every query and `dismiss` gave `unknown_outcome`, until the worker was replaced.

**Cause.** The fix of [a failed queue that committed](browser-failed-queue-commits.md) takes back a failed batch by writing the old values. With no room, that failed too, and every later batch carried those writes along, even one that only deleted.

**Fix.** If that is refused for room, values that are there already are left out. What remains only deletes, and needs no room. It costs one more read after such a refusal.

**Test.** In `web/test/offline.test.ts`: "a record that could not be replaced…".
