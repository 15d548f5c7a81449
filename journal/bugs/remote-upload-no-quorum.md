# A photo in a remote transaction got no_quorum on a slow uplink

A model found it, testing the clients and connectors (`clients`).

**How it showed.** At 1 Mbit/s, an argument of 500 kB always failed after 10 s, with all voters well. A model that tested the core found the same (`remote_upload_is_no_quorum`).

**Cause.** The second of silence began when the call was queued. The session was then given up, and the whole record sent to four targets over the same link.

**Fix.** A call that is still leaving, to a voter that acknowledges it, counts as a promise. See [silence](../remote-silence.md).

**Cost.** A voter that dies during a large upload is given up after 3 s, not 1 s.

**Test.** `TestASlowUploadIsNoSilence`.
