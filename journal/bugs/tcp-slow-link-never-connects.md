# A device on TCP was cut off once its round trip grew

A model found this, in the part `network`.

**How it showed.** A voter's round trip to its relay went from almost nothing to 0.7 s. It dialled, gave up after 0.6 s and dialled again, for as long as the link stayed slow.

**Cause.** Pings are timed by the last round trip. By UDP a late answer corrects that. By TCP the failure closed the stream on which the answer was coming.

**Fix.** A new stream that has brought nothing yet is kept for 10 s, as long as a dial may take.

**Cost.** Nothing.

**Test.** `TestANewStreamIsGivenTimeForALateFirstAnswer` in `relayconn`.
