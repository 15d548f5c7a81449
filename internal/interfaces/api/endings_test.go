package api_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// hostedBank is a strand whose admins are its only voter and a host that doesn't vote. So the host can use every route.
type hostedBank struct {
	*testing.T
	host  *device
	admin *strandline.Strand
}

func startHostedBank(t *testing.T) hostedBank {
	relay := startRelay(t)
	founder, host := startBank(t, relay), &device{dir: t.TempDir()}
	host.node = must(strandline.Open(strandline.Config{Dir: host.dir, Relays: []string{relay}, Listen: "127.0.0.1:0", Host: true}))
	host.serve()
	b := hostedBank{t, host, must(founder.node.Strand("bank"))}
	t.Cleanup(func() { b.stopServer(); _ = host.node.Close() })
	b.addHost()
	return b
}

func (b hostedBank) stopServer() {
	ctx, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
	defer cancel()
	_ = b.host.server.Shutdown(ctx) // requests that it cuts off get no answer, which says nothing
}

func (b hostedBank) insist(step func() error) {
	b.Helper()
	for began, err := time.Now(), step(); err != nil; err = step() {
		if time.Sleep(5 * time.Millisecond); time.Since(began) > time.Minute {
			b.Error(err)
			return
		}
	}
}

func (b hostedBank) addHost() {
	b.insist(func() error { return b.admin.AddHost(b.Context(), b.host.node.HostAddress()) })
	b.insist(func() error { return errOf(b.admin.Grant(b.Context(), b.host.node.Device(), "admin")) })
}

func (b hostedBank) removeHost() {
	b.insist(func() error { return errOf(b.admin.RemoveHost(b.Context(), b.host.node.Device())) })
}

// sample is a request that is well formed.
type sample struct{ method, path, body string }

// samples has one for each route. A route that is not named here gets an empty body.
func (b hostedBank) samples() (samples []sample) {
	const write = "UPDATE accounts SET balance = balance + 1"
	type object = map[string]any
	file, address := filepath.Join(b.TempDir(), "export"), must(b.admin.Address())
	must(b.admin.Export(b.Context(), file))
	relay := object{"address": must(b.admin.Relays())[0]}
	bodies := map[string]object{
		"POST /v1/strands": {"name": "own"}, "POST /v1/join": {"link": address}, "POST /sql": {"sql": write}, "POST /outbox": {"sql": write},
		"POST /watch": {"sql": "SELECT 1"}, "POST /export": {"path": file + "2"}, "POST /restore": {"path": file}, "POST /withdraw": {"key": "k"},
		"POST /backup": {"path": file + "3"}, "PUT /members/{who}": {"can": "read"}, "POST /relays": relay, "DELETE /relays": relay,
		"POST /hosts": {"address": "none"}, "DELETE /hosts": {"address": "none"},
	}
	query := "?" + url.Values{"sql": {"SELECT 1"}, jsonapi.RequestParameter: {"{}"}}.Encode()
	for _, pattern := range b.host.server.Patterns() {
		method, path, isRoute := strings.Cut(pattern, " ")
		if !isRoute {
			continue
		}
		path = regexp.MustCompile(`{\w+}`).ReplaceAllString(strings.ReplaceAll(path, "{strand}", "bank"), "none")
		s := sample{method: method, path: path + query}
		if body := bodies[strings.Replace(pattern, "/v1/strands/{strand}", "", 1)]; body != nil {
			s.body = string(must(json.Marshal(body)))
		}
		samples = append(samples, s)
	}
	for _, level := range []string{"stale", "fresh", "remote", "queued"} {
		samples = append(samples, sample{"POST", "/v1/strands/bank/sql", fmt.Sprintf(`{"sql": "SELECT * FROM accounts", "read": %q}`, level)})
	}
	for _, sql := range []string{"SELECT * FROM accounts", "BEGIN; SELECT * FROM accounts; " + write + "; COMMIT"} {
		samples = append(samples, sample{"POST", "/strands/bank/v2/pipeline", fmt.Sprintf(`{"requests": [{"type": "sequence", "sql": %q}, {"type": "close"}]}`, sql)})
	}
	for _, root := range []string{"strands", "remote", "optimistic"} {
		steps := fmt.Sprintf(`[{"stmt": {"sql": "BEGIN"}}, {"stmt": {"sql": %q}, "condition": {"type": "ok", "step": 0}},
			{"stmt": {"sql": "COMMIT"}, "condition": {"type": "ok", "step": 1}},
			{"stmt": {"sql": "ROLLBACK"}, "condition": {"type": "not", "cond": {"type": "ok", "step": 2}}}]`, write)
		samples = append(samples, sample{"POST", "/" + root + "/bank/v2/pipeline", `{"requests": [{"type": "batch", "batch": {"steps": ` + steps + `}}, {"type": "close"}]}`})
	}
	return samples
}

// answerTo returns as much of the answer as comes before ctx ends.
func (d *device) answerTo(ctx context.Context, s sample) string {
	r := must(http.NewRequestWithContext(ctx, s.method, d.URL()+s.path, strings.NewReader(s.body)))
	r.Header.Set("Authorization", "Bearer "+d.Token())
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

func TestNoRouteCallsAnOrdinaryEndInternal(t *testing.T) {
	// These would put an end to the other requests' work, or to the event, so they begin only once that is over.
	comesLast := regexp.MustCompile(`^POST .*/(leave|delete|outbox|host/address)\?|^DELETE .*/(bank|copy)\?`)
	for event, happen := range map[string]func(hostedBank){
		"the server stops": hostedBank.stopServer,
		"the node closes":  func(b hostedBank) { check(b.host.node.Close()) },
		"it is evicted": func(b hostedBank) {
			b.insist(func() error { return errOf(b.host.node.Evict(b.Context(), "bank")) })
		},
		"it is forgotten": func(b hostedBank) {
			b.removeHost()
			b.insist(func() error {
				// A host deletes a spare copy by itself, and may be first.
				if err := b.host.node.Forget("bank"); !errors.Is(err, strandline.ErrNotFound) {
					return err
				}
				return nil
			})
		},
		"it is joined again": func(b hostedBank) { b.removeHost(); b.addHost() },
		"its copy is dropped": func(b hostedBank) {
			b.insist(func() error { return must(b.host.node.Strand("bank")).DropCopy(b.Context()) })
		},
	} {
		t.Run(event, func(t *testing.T) {
			t.Parallel()
			b := startHostedBank(t)
			ctx, stop := context.WithCancel(t.Context())
			var callers sync.WaitGroup
			defer callers.Wait()
			defer stop()
			over := make(chan struct{})
			for _, s := range b.samples() {
				callers.Go(func() {
					if comesLast.MatchString(s.method + " " + s.path) {
						<-over
					}
					for task.Sleep(ctx, 5*time.Millisecond) {
						if answer := b.host.answerTo(ctx, s); strings.Contains(strings.ToLower(answer), `"code":"internal`) {
							t.Errorf("%v gave %s", s, answer)
							return
						}
					}
				})
			}
			time.Sleep(100 * time.Millisecond)
			happen(b)
			close(over)
			time.Sleep(200 * time.Millisecond)
		})
	}
}

func TestAWaitThatTheServersStopEndsIsNoRefusal(t *testing.T) {
	founder, phone := startBank(t, startRelay(t)), startDevice(t)
	must(phone.Join(t.Context(), must(founder.Strand("bank").Invite(t.Context(), strandline.InviteOptions{})).Link, strandline.JoinOptions{}))
	phone.node.Suspend()
	id := must(phone.Strand("bank").Queue(t.Context(), client.Transaction{SQL: "DELETE FROM ledger"}))
	time.AfterFunc(300*time.Millisecond, func() { _ = phone.server.Shutdown(context.Background()) })
	wantCode(t, errOf(phone.Strand("bank").Await(t.Context(), id)), failure.UnknownOutcome)
}
