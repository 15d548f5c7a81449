package node_test

import (
	"fmt"
	"testing"
	"time"
)

func TestADeviceRestoredFromWhileItWasRemovedFindsOutOnceTheVotersAnswer(t *testing.T) {
	for _, test := range []struct{ noCopy, addedAgain bool }{{false, true}, {true, true}, {false, false}, {true, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				admin, phone := c.devices[0], c.newDevice()
				add := func() {
					join := phone.node.Join
					if test.noCopy {
						join = phone.node.JoinWithoutCopy
					}
					_, err := join(c.Context(), admin.invite("write"), "")
					c.must(err)
					time.Sleep(time.Minute)
				}
				add()
				admin.remove(phone)
				_, _ = phone.exec(increment) // which tells it
				c.eventually("the phone hears", phone.strand().Removed)
				backup := phone.image()
				if test.addedAgain {
					add()
				}
				admin.stop()
				phone.restore(backup)
				phone.strand()
				time.Sleep(5 * time.Minute)
				admin.start()
				time.Sleep(10 * time.Minute)
				if _, err := phone.exec(increment); (err == nil) != test.addedAgain || phone.strand().Removed() == test.addedAgain {
					c.Fatal("a write gave", err)
				}
			})
		})
	}
}

func TestARemovedDeviceThatCrashesAsItRedeemsARecoveryKeyStillReplacesTheLostOne(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin, phone := c.devices[0], c.newDevice()
		_, err := phone.node.JoinWithoutCopy(c.Context(), admin.invite("write"), "")
		c.must(err)
		admin.remove(phone)
		link := admin.invite("write")
		link.Replaces = true
		_, err = phone.strand().Admission().Revisit(c.Context(), link, "", true, true)
		c.must(err)
		phone.crash()
		phone.start()
		phone.strand()
		time.Sleep(time.Minute)
		if replacing, _ := phone.node.Replacing(); len(replacing) != 1 {
			c.Fatal("it has forgotten the key, as", phone.strand().Membership())
		}
	})
}
