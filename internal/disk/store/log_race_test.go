//go:build race

package store

// The race detector confines a virtual clock to one core, where the histories would take turns. The plain run has them all.
func init() { crashSeedsPerLogHistory = 6 }
