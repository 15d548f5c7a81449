# An application with its own `messages.proto` couldn't start

A model found this, in the part `embed`.

**How it showed.** It panicked before `main`, once it imported Strandline. Eight other common names did the same.

**Cause.** The generated code registered each file under its bare name, in a registry that the whole process shares.

**Fix.** Each is generated under `strandline/PACKAGE/`.

**Cost.** None. No byte changes on the wire or on disk.

**Test.** `TestNoProtocolFileTakesANameThatAnApplicationMayUse`.
