# When a voter counts as silent

A device that runs SQL on a voter must tell a dead voter from a slow answer. It gave each a second, which a voter could extend by a promise.
Five bugs had that one cause: a slow upload, a slow download, a long round trip, a wait for a turn, and a promise so long that it hid a death.

| Option | Why not |
|---|---|
| Allow size divided by a slow rate | That was the old way for replies. Any rate is too fast for some link, and makes a dead voter cost minutes on the others |
| Count any packet from the voter | A voter that has lost the call still answers probes, so the wait would never end |
| Count the reply's bytes as they arrive | The receiver can't tell whose bytes they are until the message is whole, and a busy feed shares the lane |

Only a message's sender knows that it is still crossing. A lane keeps its order, so the bytes that were unsent when it was queued bound its place (`link.Transit`).
The sender looks once a second, and vouches for three: the voter by a promise, and the caller to itself. No message changed, so older devices gain from a newer voter.
The same test keeps a leader from repeating a large append.

A session's ten idle seconds allow for the size of its last reply. They can't allow for the next call, of which the voter knows nothing until it is whole.
So the device [renews the session](bugs/remote-upload-loses-snapshot.md) while a step is under way.
