package wire

import (
	"testing"

	"google.golang.org/protobuf/proto"
)

func TestAStringThatIsNotUTF8IsCleanedAsItIsEncoded(t *testing.T) {
	ticket := func(bad string) *Envelope {
		return &Envelope{Body: &Envelope_Ticket{Ticket: &Ticket{Name: "a" + bad, Relays: []string{"b", bad}, JoinedAt: 7}}}
	}
	sent, got := ticket("\xff"), new(Envelope)
	if err := Unmarshal(Marshal(sent), got); err != nil || !proto.Equal(got, ticket("\uFFFD")) || !proto.Equal(sent, ticket("\xff")) {
		t.Errorf("%v came of %v: %v", got, sent, err)
	}
}
