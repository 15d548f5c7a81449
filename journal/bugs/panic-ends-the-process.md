# A panic beside the loop ended the process

A model found this by reading, in a review of the design. No input is known to cause such a panic.

**How it would show.** The manual says that a panic closes only its own strand. One in a remote call, a trial, a checkpoint, the outbox or a copy ended the whole node. One under a lock of the sequencer kept its strand closed until a restart.

**Cause.** Only the loop's tasks and a strand's scope caught panics, and some locks were released without `defer`.

**Fix.** A strand's workers, its sequencer's and the calls that it serves now report a panic as its tasks do. Goroutines that they fan out to pass theirs back to whoever waits for them. All of the sequencer's locks are released on a panic, as are a strand's others where more than a few fields are touched under them.
Three more things had to change:

- Closing a strand makes a last checkpoint, which would meet the same fault. Each part now closes even if another panics.
- A strand's pages outlive its reopening. A checkpoint that panics is undone as one that the disk refuses is.
- A panic in the shared sync of records unlocked a lock twice, which no guard can catch. The test found that one.

**Cost.** None. A panic in the goroutines of the node's own network, log or witness still ends the process, since no one strand owns those. One in a call of the Go package goes to its caller.

**Tests.** `TestAPanicBesideTheLoopClosesOnlyItsStrand`, `TestAPanicUnderTheLockLetsTheSequencerClose`, `TestAPanicInAShareReachesTheEncodersCaller`.
