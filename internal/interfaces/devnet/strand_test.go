package devnet

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// The server stands for both nodes. As in a strand, an open invitation keeps its name from any other.
func TestAJoinThatWasInterruptedLeavesItsNameFree(t *testing.T) {
	var promised, asked string
	interrupted := true
	mux := http.NewServeMux()
	refuse := func(w http.ResponseWriter, status int, code string) {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(status)
		fmt.Fprintf(w, `{"error": {"code": %q, "message": "no"}}`, code)
	}
	mux.HandleFunc("GET /", func(w http.ResponseWriter, _ *http.Request) { refuse(w, http.StatusNotFound, "not_found") })
	mux.HandleFunc("POST /v1/strands/s/invitations", func(w http.ResponseWriter, r *http.Request) {
		var invite jsonapi.Invite
		if json.NewDecoder(r.Body).Decode(&invite) != nil || invite.Name != "" && invite.Name == promised {
			refuse(w, http.StatusBadRequest, "invalid")
			return
		}
		promised = invite.Name
		fmt.Fprint(w, `{"link": "link"}`)
	})
	mux.HandleFunc("POST /v1/join", func(w http.ResponseWriter, r *http.Request) {
		var join jsonapi.Join
		if json.NewDecoder(r.Body).Decode(&join) != nil || interrupted {
			interrupted = false
			refuse(w, http.StatusServiceUnavailable, "no_quorum")
			return
		}
		asked = join.As
		fmt.Fprintf(w, "event: %s\ndata: {}\n\n", jsonapi.EventJoined)
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	n, p := &Network{options: Options{Strand: "s"}}, &Process{client: client.New(server.URL, "")}
	var invitation jsonapi.Invite
	invitation.Name = "device-1"
	if n.JoinBy(t.Context(), p, p, invitation.InviteOptions) == nil {
		t.Fatal("the first join was not interrupted")
	}
	err := n.JoinBy(t.Context(), p, p, invitation.InviteOptions)
	if server.Close(); err != nil || asked != invitation.Name {
		t.Errorf("joined as %q: %v", asked, err)
	}
}
