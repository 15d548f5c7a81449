package strandline_test

import (
	"testing"

	"github.com/strandline/strandline"
)

func TestTheRecoveryKeyOfAStorageDeviceNeedsACopy(t *testing.T) {
	for name, wasMember := range map[string]bool{"on a new device": false, "on one that was removed": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			ada := n.join("ada", "")
			device := ada.node
			must(n.root.Remove(n.ctx, "ada"))
			if !wasMember {
				device = n.open(strandline.Config{}).node
			}
			key := must(n.root.NewRecoveryKey(n.ctx))
			n.is(errOf(device.Join(n.ctx, key.Address, strandline.JoinOptions{RecoveryKey: key.Key, NoCopy: true})), strandline.ErrInvalid)
			n.shows(n.root, "SELECT state FROM strand_invitations WHERE kind = 'recovery'", "[[open]]")
		})
	}
}
