package api

import (
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/bubble"
)

func TestAWriteWaitsForProofThatItIsNoStray(t *testing.T) {
	bank := origin{name: "bank"}
	type step func(*unended)
	answer := func(baton, next string) step { return func(u *unended) { u.follow(bank, baton, next, true, false) } }
	hangUp := func(baton, next string) step { return func(u *unended) { u.follow(bank, baton, next, true, true) } }
	begin, loneRollback := answer("", "open-1"), func(u *unended) { u.endForgotten(bank) }
	for name, c := range map[string]struct {
		before, after []step // the write's arrival; a second passes before each later step
		want          error
		takes         time.Duration
	}{
		"no transaction":                   {},
		"one on another strand":            {before: []step{func(u *unended) { u.follow(origin{name: "shop"}, "", "open-1", true, false) }}},
		"one of another client":            {before: []step{func(u *unended) { u.follow(bank, "", "open-1", false, false) }}},
		"an unanswered BEGIN":              {before: []step{hangUp("", "open-1")}},
		"an unanswered COMMIT":             {before: []step{begin, hangUp("open-1", "blank-1")}},
		"one that goes on":                 {[]step{begin}, []step{answer("open-1", "open-2"), answer("open-2", "open-3")}, nil, 2 * time.Second},
		"one that ends":                    {[]step{begin}, []step{answer("open-1", "blank-1")}, nil, time.Second},
		"one that is silent":               {[]step{begin}, nil, errMayBeStray, maxSilence},
		"one whose request was overtaken":  {[]step{begin}, []step{answer("open-1", "open-2")}, errMayBeStray, time.Second + maxSilence},
		"one that was hung up on":          {[]step{begin, hangUp("open-1", "open-2")}, nil, errMayBeStray, 0},
		"one that was then rolled back":    {before: []step{begin, hangUp("open-1", "open-2"), loneRollback}},
		"a ROLLBACK behind the write":      {[]step{begin}, []step{loneRollback}, errMayBeStray, time.Second},
		"two forgotten, one rolled back":   {[]step{begin, answer("", "open-a"), loneRollback}, nil, errMayBeStray, maxSilence},
		"the ROLLBACK of another's COMMIT": {[]step{begin, answer("", "open-a"), hangUp("open-a", ""), loneRollback}, nil, errMayBeStray, maxSilence},
		"the ROLLBACK of a COMMIT whose reply was lost": {
			[]step{begin, answer("", "open-a"), answer("open-a", "blank-a"), hangUp("open-1", "open-2"), loneRollback}, nil, errMayBeStray, 0,
		},
		"a ROLLBACK after another's COMMIT was heard": {
			before: []step{begin, answer("", "open-a"), answer("open-a", "blank-a"), func(u *unended) { u.confirm("blank-a") }, loneRollback},
		},
		"a ROLLBACK that may be another's, long ago": {
			before: []step{begin, answer("", "open-a"), answer("open-a", "blank-a"), loneRollback, func(*unended) { time.Sleep(maxSilence) }},
		},
		"one that goes on after a needless ROLLBACK, and then falls silent": {
			[]step{begin, loneRollback, func(u *unended) { u.follow(bank, "open-1", "open-2", false, false) }}, nil, errMayBeStray, maxSilence,
		},
		"a ROLLBACK that was first counted for a healthy one": {
			before: []step{begin, answer("", "open-a"), loneRollback, answer("open-1", "open-2"), answer("open-2", "blank-1"), func(*unended) { time.Sleep(maxSilence) }},
		},
		"a BEGIN after an unanswered close elsewhere": {
			[]step{
				func(u *unended) { u.follow(origin{name: "shop"}, "", "open-a", true, false) },
				func(u *unended) { u.follow(origin{name: "shop"}, "open-a", "", true, true) },
				begin,
			}, nil, errMayBeStray, maxSilence,
		},
		"one whose application crashed": {before: []step{begin, func(*unended) { time.Sleep(streamTimeout) }}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				var u unended
				for _, do := range c.before {
					do(&u)
				}
				go func() {
					for _, do := range c.after {
						time.Sleep(time.Second)
						do(&u)
					}
				}()
				start := time.Now()
				if err := u.ruleOut(t.Context(), bank); !errors.Is(err, c.want) || time.Since(start) != c.takes {
					t.Errorf("got %v after %v, want %v after %v", err, time.Since(start), c.want, c.takes)
				}
			})
		})
	}
}
