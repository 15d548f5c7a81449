# A write of 1 MB holds up the others on a slow relay

A model found this, in the operator's tools. It is open.

**How it shows.** Three voters share a relay with `--bandwidth 1Mbit`. While one member's write of 1 MB commits, another's payment waits 19 s, and then commits. With a write of 2 MB, no payment waited a second.

**Cause,** by those figures. Only a write of over 1 MiB of pages is sent in parts between other commits. A smaller one is one entry of the log, and later entries wait while it goes to both followers through the same relay.

**Why it is open.** A lower threshold would have many more writes run twice on every strand, so it would have to follow the speed of the voters' links. No such change has been tried.

**Test.** `known-issues/operator/slow-relay-holds-up-payments.py` is expected to fail.
