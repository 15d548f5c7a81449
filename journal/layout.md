# A tree that shows the layers

The root had 62 test files, `internal/` had 50 packages side by side, and 557 of the journal's 657 entries were bugs. The layers could be seen only in a table.

| Now | Why not otherwise |
|---|---|
| Each layer is a folder of `internal/`, and a test holds the folders and imports to the table | A layer's main package could have been the folder itself, as `strand` with `strand/join` beneath it. But a folder would then mean a layer in one place, and a package's own parts in another |
| The public API's tests are in `tests/`, a package for each subject, over `tests/internal/testkit` | One package would need no exported kit. But it stays a list of sixty files, and its virtual clocks take the whole process down to one core |
| Bugs are in `journal/bugs/`, and the decisions have [an index](README.md) | |

The moves were made by programs that read the types, in one go. A comparison of all 284 test functions found none lost.

The light device's packages had been cut out earlier, behind aliases marked `//go:fix inline`, so that other work could go on. Three passes of `go fix` still left many uses, and a plain rewrite of each use replaced it.

**Cost.** Import paths are longer, ten test programs are linked in place of one, and a patch that names the old paths must be adjusted.
