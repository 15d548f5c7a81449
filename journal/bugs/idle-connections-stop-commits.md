# Idle API connections took a node's last file descriptors

A model found this, in testing limits under stress.

**How it showed.** With 4,096 open files allowed, a client left 4,200 idle connections. Commits stopped once the log needed a new file.

**Cause.** The API took up to 16,384 connections, whatever the process's limit. Pebble and the strands' page files knew nothing of it either.

**Fix.** The API gets half of the limit, page files a quarter and Pebble an eighth. A page file past its share is closed once it has been synced, and opens again when it is used.
Live queries and feeds are never idle, so they could still hold every connection. They now leave some to other requests, and one strand's leave some to the others.

**Cost.** A node with a limit under 32,768 holds fewer connections. One strand can have about 15,000 streams of events, where it could have 16,384.

**Tests.** `TestClientsLeaveTheNodeHalfOfItsDescriptors`, `TestPageFilesKeepToTheirShareOfDescriptors`.
