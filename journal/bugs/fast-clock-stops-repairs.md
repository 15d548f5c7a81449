# With one clock 15 minutes fast, a dead host was never replaced

A model found this, in the part `hosts`.

**How it showed.** Neither the pool nor `hosts add` could add a host to the two that were left.

**Cause.** A host's invitation lasts ten minutes by the earlier clock, and was refused while the later one called it expired.

**Fix.** For a host, the later clock counts the ten minutes from its own reading at the start. Links for people keep the stricter rule, since they show their expiry.

**Cost.** A host's invitation lasts its ten minutes even where the later clock is the right one.

**Test.** `TestOneFastClockKeepsNoHostOut`.
