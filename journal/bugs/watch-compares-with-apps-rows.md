# Watch missed a change that the application had foreseen

A model found this, in the part `connectors`.

**How it showed.** An application took its payment off the row that it had been given, and then paid. The commit was never yielded.

**Cause.** Each answer was compared with the application's own result.

**Fix.** It is compared with a copy.

**Cost.** A live query holds its rows twice.

**Test.** `TestALiveQueryShowsAChangeThatItsReceiverForesaw`.
