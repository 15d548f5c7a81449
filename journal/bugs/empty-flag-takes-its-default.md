# Empty flags took their defaults, and two errors hid a success

A model found these, testing the operator's tools (`operator`).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `create --from ""` made an empty strand, and `--default-can ""` one where all may write | Only `--key` told an empty value from none. `--data`, `--can` and `--for` had the same fault | Every flag that takes text refuses an empty one | `usage.txtar` |
| A `join` whose node was killed said `internal`, though the device joined | It worked out `unknown_outcome` to choose its hint, and returned the first error | It returns that | `TestAJoinThatLosesItsNodeHasAnUnknownOutcome` |
| `sql … > /dev/full` committed, and gave only the error of the write | A failure to print looked like any other | The message says that it committed, and where. Commands that answer with a sentence, an id or a link say that they succeeded | `TestAWriteWhoseResultCannotBePrintedIsSaidToHaveBeenMade` |

**Cost.** A script that passes an empty flag on purpose must leave it out.
