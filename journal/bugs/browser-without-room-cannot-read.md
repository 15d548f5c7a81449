# A browser with no room couldn't start its device

A model found this, in the part `field`.

**How it showed.** Over its quota, a page got `internal` for every call, even for its kept results and its outbox.

**Cause.** A worker had to write a fence before it served anything.

**Fix.** If the fence is refused for room, the worker goes on under its predecessor's number. It only deletes, which it must do to drop kept results before it shows a newer read. Each write tries the fence again, and when that succeeds the worker is replaced, so nothing is written from records that were loaded unfenced. Where Chromium won't even open the database, the code is `disk_full`.

**Cost.** When room returns, the worker is replaced once.

**Test.** In `web/test/mishaps.test.ts`: "a device starts with no room…".
