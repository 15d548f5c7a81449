package strandline_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
)

func TestTheDoctorNamesAStorageDeviceThatHasNoVote(t *testing.T) {
	onePayer(t, func(b *busyStrand, device, _ *strandline.Strand) {
		admin, id := b.voters[0].Strands()[0], b.devices[0].Device()
		b.devices[0].Suspend()
		must(admin.Grant(b.Context(), device.Member(), "write,storage"))
		time.Sleep(time.Minute)
		if findings := fmt.Sprint(admin.Doctor(b.Context())); !strings.Contains(findings, id[:8]) || !strings.Contains(findings, "doesn't vote") {
			b.Error("while the device sleeps, the doctor finds", findings)
		}
		b.devices[0].Resume()
		time.Sleep(time.Minute)
		if findings := fmt.Sprint(admin.Doctor(b.Context())); strings.Contains(findings, "doesn't vote") {
			b.Error("once it has woken, the doctor finds", findings)
		}
	})
}
