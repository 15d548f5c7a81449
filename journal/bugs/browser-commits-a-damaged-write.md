# A browser committed a damaged write, and showed a damaged result

A model found this, in the part `devices`.

**How it showed.** One sector of a queued write of 100 kB was zeroed on disk, and it committed so. One flipped bit of a kept result showed 9500 for 1500. A file that was cut short stopped the device for good (`browser-short-file-ends-device`).

**Cause.** Chromium keeps a value of over 64 KiB in a file with no checksum. A node's store has its own, so the outbox and the kept results relied on the store's. A short file gives `UnknownError`, where a missing one gives `NotReadableError`.

**Fix.** Each value has a CRC in the buffer behind its view, which IndexedDB stores whole. A record that fails it counts as lost. A sum in a record of its own would have gone stale whenever a tab of the last release wrote the value, and one inside the value would have broken such a tab. A short file counts as lost too, but any file only once it has failed twice.

**Cost.** Four bytes a record. Values that an earlier release stored have no sum until they are next written.

**Test.** In `web/test/mishaps.test.ts`: "records whose files are damaged…" and "…cut short…".
