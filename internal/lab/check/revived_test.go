package check

import "testing"

// A story is a letter for each event: a write is queued (w) and commits (W), another is queued (o) and commits (O),
// the disk is lost (x), someone pays (p), and the first write is repeated under its key (k).
func TestARevivedWriteMustNotCommitAfterALaterOne(t *testing.T) {
	for events, late := range map[string]bool{
		"wxoOxpW": true, "wxoOpxpxpW": true,
		"wxoOpW": false, "wxoOWxp": false, "wxoxpWO": false, "wxWoOxp": false, "oOxwxpW": false, "wxoOxpkW": false,
	} {
		s := newStory()
		var w, o *Op
		for _, event := range events {
			switch event {
			case 'w':
				w = s.queue("w")
			case 'W':
				s.settle(w)
			case 'o':
				o = s.queue("o")
			case 'O':
				s.settle(o)
			case 'p':
				s.pay(1)
			case 'k':
				s.add(Op{Kind: Queue, Transfer: w.Transfer, Ticket: "w"})
			default:
				s.fault("a", DiskLost, 0)
			}
		}
		if broken := Check(s.finish()).Broken; (broken[OutboxOrder] > 0) != late || len(broken) > min(broken[OutboxOrder], 1) {
			t.Errorf("%s broke %v", events, broken)
		}
	}
}
