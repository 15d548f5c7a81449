# The shell ran statements that were commented out

A model found it, testing the clients and connectors (`clients`).

**How it showed.** After `DELETE FROM drafts; /* not yet:`, the next line's `DELETE` ran.

**Cause.** `engine.Complete` took a comment that never ends for trailing space.

**Fix.** A text is not complete while it ends inside a comment.

**Cost.** None.

**Test.** `TestTheShellRunsNothingThatIsCommentedOut`.
