# Every wake-up went into a connection that had gone silent

A model found it, testing other systems' bugs on this one (`field`).

**How it showed.** A proxy stopped forwarding the leader's HTTP/2 connection to a push service. Ten payments over 150 s woke nobody, though a new connection would have worked.

**Cause.** Go's default transport has no health check for HTTP/2. A timeout ends only its own request, and the retries kept the connection from being idle.

**Fix.** The pusher has a transport of its own, which pings after 10 s of silence and closes the connection 10 s later. That is before the first retry. A wake-up that is given up or refused is now a warning in the log, at most once a minute.

**Cost.** A ping every 10 s, for the minute that an idle connection is kept.

**Test.** `TestAWakeUpOutlastsAConnectionThatGoesSilent`.
