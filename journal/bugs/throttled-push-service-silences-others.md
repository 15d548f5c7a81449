# One push service's pauses dropped the wake-ups for all others

A model found this, from reading.

**How it showed.** A service that answered `Retry-After: 3600` kept a strand's 4,000 places taken for hours.

**Cause.** All services shared the places.

**Fix.** Each has its own.

Cost: the bound on memory is now for each `--push-origin`.

**Test.** `TestAServiceThatThrottlesEveryoneTakesNoOtherServicesPlaces`.
