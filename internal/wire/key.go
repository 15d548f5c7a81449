package wire

// AutomaticKey starts the idempotency keys that the command line makes for itself. Their results are kept no longer than
// those of a write with no key, so that what a DELETE returned doesn't stay in the strand.
const AutomaticKey = "strandline-automatic-"
