package datagram

// packetCharge is less than what the kernel adds to each packet that it counts against a buffer.
const packetCharge = 512

// overflows picks the packets that a socket had no room for out of Linux's count of drops, which has those with bad
// checksums too. Each packet bears the count as of its arrival. So if the buffer was full in between two, the first of
// them was read at the end of a long backlog.
type overflows struct {
	// room is the size of the buffer.
	room int
	// backlog is what has been read since the socket was empty, and behind says that the last packet ended a long one.
	backlog           int
	behind            bool
	dropped, believed uint32
}

// sift replaces each packet's count of drops by that of overflows.
func (o *overflows) sift(packets []Packet) {
	// Some network cards give a page to the smallest packet.
	const mostCharged = 4096 / packetCharge
	for i := range packets {
		p := &packets[i]
		if o.behind {
			o.believed += p.Overflows - o.dropped
		}
		o.dropped, p.Overflows = p.Overflows, o.believed
		o.backlog = min(o.backlog+len(p.Data)+packetCharge, o.room)
		o.behind = o.backlog >= o.room/mostCharged
	}
}

func (o *overflows) emptied() { o.backlog = 0 }
