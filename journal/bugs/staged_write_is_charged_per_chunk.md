# A staged write was charged its whole size for every chunk

A model found this, in the part `core`.

**How it showed.** On a busy strand, a 15 MB argument got no verdict in 15 s, and its member's next write waited 18 s more.

**Cause.** Each step of a job was charged its time and the job's bytes.

**Fix.** The bytes are charged once.

**Cost.** Nothing.

**Test.** `TestAStagedWriteIsChargedItsBytesOnce` in `sequencer`.
