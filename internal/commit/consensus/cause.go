package consensus

// Cause is why a member stood for election.
type Cause uint8

// The causes.
const (
	// Vacant means that no leader was known, as after a start, or that the last had stepped down.
	Vacant Cause = iota
	// Silent means that the leader's node, or its member of this group, did not answer.
	Silent
	// Slow and Short are the challenges: to a leader that was clearly slower, and to one that was short of time.
	Slow
	Short
	// Handover means that the leader asked, unchallenged.
	Handover
	// Causes is how many there are.
	Causes
)

func (c Cause) String() string {
	return [Causes]string{"vacant", "silent", "slow", "short", "handover"}[c]
}
