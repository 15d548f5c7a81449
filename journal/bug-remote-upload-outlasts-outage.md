# An outage during a large remote upload takes too long to report

A model found this, in the part `connectors`, while testing other fixes. It is open.

**How it showed.** All voters hung during the upload. `no_quorum` came after 14 to 24 s, and not 5.

**Cause.** By reading, each promise renews the whole patience in `RemoteClient.ask`, the call is queued for each further voter, and a read index follows. It probably came with the fix that lets slow uploads finish, which stays: before it they always failed.

**Towards a fix.** Judge all voters' silence from the last sign of any.

**Test.** `known-issues/connectors/remote-upload-outlasts-outage.py`, which is expected to fail.
