package check

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
)

// A story is a letter for each event: the write is queued (w), another commits (o), the disk is lost (x),
// and the replica shows the latest state (r) or the first (b).
func TestAWriteIsPassedOverOnlyIfItsDiskWasLostAndAnotherWentAhead(t *testing.T) {
	for events, justified := range map[string]bool{
		"wxox": true, "oxwx": true, "wo": false, "wx": false, "owx": false, "oxw": false,
		"oxrwx": false, "oxbwx": true, "orxwx": true, "oxrxwx": true, "oxwrx": true,
	} {
		for _, reason := range []string{"later writes went ahead without it", "it came back from a backup or copy that lacks"} {
			s := newStory()
			for _, event := range events {
				switch event {
				case 'w':
					s.queue("w")
				case 'o':
					s.settle(s.queue("o"))
				case 'r':
					s.read("a", Stale, len(s.states)-1)
				case 'b':
					s.read("a", Stale, 0)
				default:
					s.fault("a", DiskLost, 0)
				}
			}
			s.add(Op{Kind: Settle, Ticket: "w", Code: failure.Rejected, Message: reason})
			broken := Check(s.finish()).Broken
			if justified && len(broken) > 0 || !justified && (len(broken) != 1 || broken[OutboxOrder] != 1) {
				t.Errorf("%s, and %q, broke %v", events, reason, broken)
			}
		}
	}
}
