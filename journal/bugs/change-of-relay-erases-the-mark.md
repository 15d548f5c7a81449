# A change of relays erased the mark that a rollback would have met

A model found this, in the part `voter-fixes`.

**How it showed.** An only voter's strand moved to another relay, and its disk went back to before that. The first relay still ran, but had no mark, so the voter went on without two payments.

**Cause.** A record was withdrawn from each relay that its next version left out.

**Fix.** A lasting record stays. It takes up its place there for 400 days, as that of a device which has gone does.

**Cost.** That place at the former relay.

**Test.** `TestALastingRecordStaysAtARelayThatIsLeftOut`.
