// Package invariant checks, in the shipped program, what its own logic guarantees.
//
// A check that fails is a bug. Its panic closes the one strand or, outside any strand, ends the process. So nothing that
// a peer, a user or a damaged disk can bring about is checked this way: that gets an error.
package invariant

// Check panics unless a rule holds.
func Check(holds bool, rule string) {
	if !holds {
		panic("an invariant is broken: " + rule)
	}
}
