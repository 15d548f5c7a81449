# The shell doubled line breaks that were pasted as CR LF

A model found this, in the part `sql`.

**How it showed.** A quoted text of several lines was stored with an empty line after each.

**Cause.** The editor ends a line at a CR and at an LF, and doesn't say which it was.

**Fix.** Its reader drops an LF that follows a CR. The editor has no option for that, so its reader is reached by reflection, as its queue of keys is.

**Cost.** None. With `TERM=dumb` there is no editor, and the terminal's driver has turned each CR into an LF before the shell sees it.

**Test.** `cmd/strandline/testdata/shell.txtar`, in a real terminal.
