# One deletion of over 32 MiB kept every later storage device from voting

A model found this, in the part `stress`.

**How it showed.** With history on, a host that was added after 40 MB had been deleted never got its vote, and logged nothing.

**Cause.** A record is sent whole, in the bulk lane, whose queue dropped any message above its limit of 32 MiB. The newcomer took that for silence.

**Fix.** That queue takes a member's message of any allowed size while it is under half full. Sending records in parts would have needed a new query, which voters of an earlier release can't answer.

**Cost.** A bulk queue may hold 88 MiB in place of 32.

**Test.** `TestTheBulkLaneTakesOneMessageOfTheLargestSize`.
