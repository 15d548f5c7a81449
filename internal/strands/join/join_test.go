package join_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/join"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/invite"
)

// try is the leader's answer to one redemption. A code that is judged went through the log.
type try struct {
	code   failure.Code
	judged bool
}

type scene struct {
	*join.Joiner
	link                invite.Link
	membership          *wire.Membership
	tries               int
	hopeless, recovered bool
}

// newScene answers with the given tries, and then with the last again and again.
func newScene(t *testing.T, tries ...try) *scene {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	s := &scene{link: invite.Link{Strand: ids.Strand{1}, Name: "s", Key: key, View: wire.Marshal(council.New(0, 0, ids.Device{1}))}}
	var err error
	if s.membership, err = join.Invited(s.link, "s", "ada"); err != nil {
		t.Fatal(err)
	}
	s.Joiner = join.New(join.Options{
		Key: key, Logger: slog.New(slog.DiscardHandler), Membership: func() *wire.Membership { return s.membership },
		Remember: func(change func(*wire.Membership)) error { change(s.membership); return nil },
		Hopeless: func() bool { return s.hopeless }, Recovered: func() bool { return s.recovered },
		Submit: func(context.Context, []byte) (join.Verdict, error) {
			next := tries[min(s.tries, len(tries)-1)]
			s.tries++
			if next.code != "" {
				return join.Verdict{Judged: next.judged}, failure.New(next.code, "no")
			}
			return join.Verdict{Judged: true, Position: 7, Results: []byte(strings.Repeat("m", 16))}, nil
		},
	})
	return s
}

func TestRedeemWaitsItsTurnAndSaysWhatIsKnown(t *testing.T) {
	silence, doubt := try{code: failure.NoQuorum}, try{code: failure.UnknownOutcome}
	for name, c := range map[string]struct {
		tries               []try
		hopeless, recovered bool
		want                error
		once                bool
	}{
		"a crowd thins":                  {tries: []try{silence, {code: failure.Overloaded}, doubt, {}}},
		"the voters stay silent":         {tries: []try{silence}, want: failure.NoQuorum},
		"an early try may have got in":   {tries: []try{doubt, silence}, want: failure.UnknownOutcome},
		"a verdict ends a doubt":         {tries: []try{doubt, {failure.InviteUsed, true}}, want: failure.InviteUsed},
		"the voters are offline":         {tries: []try{silence}, hopeless: true, want: failure.NoQuorum, once: true},
		"the clocks disagree":            {tries: []try{{failure.Overloaded, true}}, want: failure.Overloaded, once: true},
		"the link predates its recovery": {tries: []try{silence}, recovered: true, want: failure.InviteInvalid},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s, began := newScene(t, c.tries...), time.Now()
				s.hopeless, s.recovered = c.hopeless, c.recovered
				err := s.Redeem(t.Context(), s.link, "ada", false)
				if !errors.Is(err, c.want) || (s.membership.GetJoinedAt() == 7) != (c.want == nil) || c.once && s.tries != 1 || time.Since(began) > 21*time.Second {
					t.Errorf("gave %v after %d tries and %v, and joined at %d", err, s.tries, time.Since(began), s.membership.GetJoinedAt())
				}
			})
		})
	}
}

func TestResumeGivesUpOnlyOnALinkThatCanNeverWork(t *testing.T) {
	for answer, removed := range map[try]bool{{}: false, {code: failure.NoQuorum}: false, {failure.InviteExpired, true}: true} {
		bubble.Test(t, func(t *testing.T) {
			s := newScene(t, answer)
			err := s.Resume(t.Context())
			if m := s.membership; m.GetRemoved() != removed || (m.GetLink() == "") != removed || (err != nil) != (answer.code == failure.NoQuorum) {
				t.Errorf("after %v: %v, with %v", answer, err, m)
			}
		})
	}
}

func TestALinkWithoutVotersIsInvalid(t *testing.T) {
	if _, err := join.Invited(invite.Link{View: []byte("x")}, "s", ""); !errors.Is(err, failure.InviteInvalid) {
		t.Error(err)
	}
}
