package catchup

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/replication/catchup/catchuppb"
)

func TestAReceiverIsOfferedNoStateFromBeforeItJoined(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		donor := w.add()
		var held *catchuppb.Offer
		for phone := range byte(sharePinsFrom) {
			held = donor.commit(10, 1).ask(phone, openRequest(0)).GetOffer()
		}
		offerTo := func(phone byte) *catchuppb.Offer {
			holdings, open, reply := donor.holdings(), openRequest(0), new(catchuppb.Reply)
			holdings.Since, open.Version, open.GetOpen().Resume = held.GetPosition()+1, version, held.GetState()
			request, err := proto.Marshal(open)
			ok(t, err)
			encoded, err := donor.donor.Serve(t.Context(), ids.Device{0xff, phone}, strand, holdings, request)
			ok(t, errors.Join(err, proto.Unmarshal(encoded, reply)))
			return reply.GetOffer()
		}
		const newcomer, returning = 99, sharePinsFrom - 1
		if offerTo(newcomer) != nil {
			t.Error("a donor that is behind made an offer")
		}
		donor.commit(10, 1)
		for _, phone := range []byte{newcomer, returning} {
			if got := offerTo(phone).GetPosition(); got <= held.GetPosition() {
				t.Errorf("device %d, which joined after position %d, was offered %d", phone, held.GetPosition(), got)
			}
		}
	})
}
