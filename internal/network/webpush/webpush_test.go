package webpush

import (
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
)

// service stands for the network, and opens no socket.
type service struct {
	status int
	posts  atomic.Int32
}

func (s *service) RoundTrip(*http.Request) (*http.Response, error) {
	s.posts.Add(1)
	return &http.Response{StatusCode: s.status, Header: http.Header{"Location": {"https://push.test/elsewhere"}}, Body: http.NoBody}, nil
}

func TestPostsAreFewAndGoOnlyWhereTheyMay(t *testing.T) {
	for _, c := range []struct {
		address                         string
		status, addresses, wakes, posts int
	}{
		{"https://push.test/", http.StatusCreated, 1, 1, 1},
		{"https://PUSH.test/", http.StatusCreated, 1, 5, 2},
		{"https://push.test/", http.StatusServiceUnavailable, 1, 1, maxAttempts},
		{"https://push.test/", http.StatusGone, 1, 1, 1},
		{"https://push.test/", http.StatusTemporaryRedirect, 1, 1, 1},
		{"https://push.test/", http.StatusCreated, maxAddressesEach + 1, 1, maxAddressesEach},
		{"http://push.test/", http.StatusCreated, 1, 1, 0},
		{"https://push.test:8443/", http.StatusCreated, 1, 1, 0},
		{"https://push.test.other.test/", http.StatusCreated, 1, 1, 0},
		{"https://push.test@other.test/", http.StatusCreated, 1, 1, 0},
	} {
		bubble.Test(t, func(t *testing.T) {
			s := &service{status: c.status}
			p, err := New(t.Context(), []string{"https://push.test/"}, s, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			for range c.wakes {
				for i := range c.addresses {
					p.Wake(ids.Strand{}, Address{URL: fmt.Sprint(c.address, i)})
				}
				time.Sleep(time.Second)
			}
			time.Sleep(time.Hour)
			if got := int(s.posts.Load()); got != c.posts {
				t.Errorf("%+v made %d posts", c, got)
			}
		})
	}
}
