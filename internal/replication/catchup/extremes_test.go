package catchup

import (
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/replication/catchup/catchuppb"
)

func TestAnOfferOfMorePagesThanAStrandHoldsIsRefused(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		bad := w.add().commit(2, 0)
		bad.tamper = func(b []byte) []byte {
			reply := new(catchuppb.Reply)
			ok(t, proto.Unmarshal(b, reply))
			reply.GetOffer().Count = math.MaxUint32
			b, err := proto.Marshal(reply)
			ok(t, err)
			return b
		}
		_, err := w.add().fetch(5*time.Second, Options{Trusted: list(bad), Reserve: func(bytes, _ int64) error {
			t.Error("room was sought for", bytes, "bytes")
			return errBadReply
		}})
		if err == nil || bad.requests.Load() == 0 {
			t.Error("the copy gave", err)
		}
	})
}
