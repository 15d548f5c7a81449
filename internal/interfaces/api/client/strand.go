package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"strconv"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// Strand is one strand in the JSON API. Its methods mean what those of [strandline.Strand] do.
type Strand struct {
	client *Client
	path   string
}

// Ping returns once the node has given any answer, or the request has failed. It asks for a route that takes no work.
func (s *Strand) Ping(ctx context.Context) {
	_, _ = call[struct{}](ctx, s.client, http.MethodGet, "/v1/", nil) // a refusal is a sign of life too
}

// Strand names a strand, by name or id. It makes no request.
func (c *Client) Strand(name string) *Strand {
	return &Strand{client: c, path: "/v1/strands/" + url.PathEscape(name)}
}

// Status reports on the strand.
func (s *Strand) Status(ctx context.Context) (strandline.Status, error) {
	return call[strandline.Status](ctx, s.client, http.MethodGet, s.path, nil)
}

// Run runs t as one transaction: a read at t.Read if nothing in it writes, and a one-shot write otherwise.
func (s *Strand) Run(ctx context.Context, t Transaction) (Result, error) {
	return call[Result](ctx, s.client, http.MethodPost, s.path+"/sql", t)
}

// Expect says that a write is coming.
func (s *Strand) Expect(ctx context.Context) error { return s.do(ctx, http.MethodPost, "/expect", nil) }

// Withdraw returns the position of the commit under an idempotency key, or else sees to it that there will be none.
func (s *Strand) Withdraw(ctx context.Context, key string) (strandline.Position, error) {
	return s.commit(ctx, http.MethodPost, "/withdraw", jsonapi.Withdraw{Key: key})
}

// Watch yields a query's result at once and whenever it changes, until ctx ends or after an error.
func (s *Strand) Watch(ctx context.Context, sql string, args ...any) iter.Seq2[Result, error] {
	return follow[Result](ctx, s.client, http.MethodPost, s.path+"/watch", jsonapi.Statement{SQL: sql, Args: args})
}

// Queue puts t in the outbox and returns its id.
func (s *Strand) Queue(ctx context.Context, t Transaction) (id string, err error) {
	reply, err := call[jsonapi.Queued](ctx, s.client, http.MethodPost, s.path+"/outbox", t)
	return reply.ID, err
}

// Outbox lists the writes that have not been dismissed.
func (s *Strand) Outbox(ctx context.Context) ([]Write, error) {
	reply, err := call[jsonapi.Outbox](ctx, s.client, http.MethodGet, s.path+"/outbox", nil)
	return reply.Writes, err
}

// OutboxEntry returns one write, with the arguments that a list leaves out.
func (s *Strand) OutboxEntry(ctx context.Context, id string) (Write, error) {
	return call[Write](ctx, s.client, http.MethodGet, s.path+"/outbox/"+url.PathEscape(id), nil)
}

// WatchOutbox yields the outbox at once and whenever it changes, until ctx ends or after an error.
func (s *Strand) WatchOutbox(ctx context.Context) iter.Seq2[jsonapi.Outbox, error] {
	return follow[jsonapi.Outbox](ctx, s.client, http.MethodGet, s.path+"/outbox", nil)
}

// Await waits until a write in the outbox is committed or rejected.
func (s *Strand) Await(ctx context.Context, id string) (Write, error) {
	return call[Write](ctx, s.client, http.MethodGet, s.path+"/outbox/"+url.PathEscape(id)+"/outcome", nil)
}

// Cancel asks that a queued write be rejected. It may be too late.
func (s *Strand) Cancel(ctx context.Context, id string) error {
	return s.do(ctx, http.MethodPost, "/outbox/"+url.PathEscape(id)+"/cancel", nil)
}

// Dismiss drops a settled write from the outbox.
func (s *Strand) Dismiss(ctx context.Context, id string) error {
	return s.do(ctx, http.MethodDelete, "/outbox/"+url.PathEscape(id), nil)
}

// Doctor explains what stands between the node and this strand.
func (s *Strand) Doctor(ctx context.Context) ([]strandline.Finding, error) {
	reply, err := call[jsonapi.Findings](ctx, s.client, http.MethodGet, s.path+"/doctor", nil)
	return reply.Findings, err
}

// Slow lists recent slow commits.
func (s *Strand) Slow(ctx context.Context) ([]strandline.SlowCommit, error) {
	reply, err := call[jsonapi.SlowCommits](ctx, s.client, http.MethodGet, s.path+"/slow", nil)
	return reply.Commits, err
}

// Members lists everyone who is or was a member. With no level, the node chooses as the root package does.
func (s *Strand) Members(ctx context.Context, level Level) ([]strandline.Member, error) {
	reply, err := call[jsonapi.Members](ctx, s.client, http.MethodGet, s.path+"/members?read="+string(level), nil)
	return reply.Members, err
}

// Grant replaces the capabilities of a member or device.
func (s *Strand) Grant(ctx context.Context, who, can string) (strandline.Position, error) {
	return s.commit(ctx, http.MethodPut, "/members/"+url.PathEscape(who), jsonapi.Grant{Can: can})
}

// Remove removes a member or device.
func (s *Strand) Remove(ctx context.Context, who string) (strandline.Position, error) {
	return s.commit(ctx, http.MethodDelete, "/members/"+url.PathEscape(who), nil)
}

// RemoveWith is [Strand.Remove], but can leave recovery keys, and says which.
func (s *Strand) RemoveWith(ctx context.Context, who string, o strandline.RemoveOptions) (strandline.Removal, error) {
	return call[strandline.Removal](ctx, s.client, http.MethodDelete, s.path+"/members/"+url.PathEscape(who)+"?revoke_keys="+strconv.FormatBool(o.RevokeKeys), nil)
}

// CommitRecoveryKey makes a draft the key for all of the node's strands.
func (c *Client) CommitRecoveryKey(ctx context.Context, draft string) (strandline.KeyForAll, error) {
	return call[strandline.KeyForAll](ctx, c, http.MethodPost, "/v1/recovery-key", jsonapi.DraftKey{Key: draft})
}

// JoinAll puts the node's device in a lost one's place, in each of its strands on a pool.
func (c *Client) JoinAll(ctx context.Context, pool string, o strandline.JoinOptions) (jsonapi.Outcomes, error) {
	return call[jsonapi.Outcomes](ctx, c, http.MethodPost, "/v1/join-all", jsonapi.JoinAll{Pool: pool, JoinOptions: o})
}

// Rename gives a member another name.
func (s *Strand) Rename(ctx context.Context, who, name string) (strandline.Position, error) {
	return s.commit(ctx, http.MethodPut, "/members/"+url.PathEscape(who)+"/name", jsonapi.DeviceName{Name: name})
}

// EraseNames takes away the names of a former member and its devices.
func (s *Strand) EraseNames(ctx context.Context, who string) (strandline.Position, error) {
	return s.commit(ctx, http.MethodDelete, "/members/"+url.PathEscape(who)+"/name", nil)
}

// NameDevice names a device.
func (s *Strand) NameDevice(ctx context.Context, who, name string) (strandline.Position, error) {
	return s.commit(ctx, http.MethodPut, "/devices/"+url.PathEscape(who), jsonapi.DeviceName{Name: name})
}

// NewRecoveryKey makes a key that can replace the node's device.
func (s *Strand) NewRecoveryKey(ctx context.Context) (strandline.RecoveryKey, error) {
	return call[strandline.RecoveryKey](ctx, s.client, http.MethodPost, s.path+"/recovery-key", nil)
}

// DraftRecoveryKey returns a key for [Strand.CommitRecoveryKey], and changes nothing.
func (s *Strand) DraftRecoveryKey(ctx context.Context) (string, error) {
	reply, err := call[jsonapi.DraftKey](ctx, s.client, http.MethodGet, s.path+"/recovery-key/draft", nil)
	return reply.Key, err
}

// CommitRecoveryKey is [Strand.NewRecoveryKey] for a key that the caller has, even if the answer is lost.
func (s *Strand) CommitRecoveryKey(ctx context.Context, draft string) (strandline.RecoveryKey, error) {
	return call[strandline.RecoveryKey](ctx, s.client, http.MethodPost, s.path+"/recovery-key", jsonapi.DraftKey{Key: draft})
}

// Address says where the strand can be found.
func (s *Strand) Address(ctx context.Context) (string, error) {
	reply, err := call[jsonapi.Address](ctx, s.client, http.MethodGet, s.path+"/address", nil)
	return reply.Address, err
}

// Delete ends the strand for good.
func (s *Strand) Delete(ctx context.Context) error {
	return s.do(ctx, http.MethodPost, "/delete", nil)
}

// Leave removes the node's own member.
func (s *Strand) Leave(ctx context.Context) (strandline.Position, error) {
	return s.commit(ctx, http.MethodPost, "/leave", nil)
}

// Forget deletes the local replica of a strand that the node has left or was removed from.
func (s *Strand) Forget(ctx context.Context) error { return s.do(ctx, http.MethodDelete, "", nil) }

// Invite makes a single-use invitation.
func (s *Strand) Invite(ctx context.Context, o strandline.InviteOptions) (strandline.Invitation, error) {
	return call[strandline.Invitation](ctx, s.client, http.MethodPost, s.path+"/invitations", o)
}

// Invitations lists the invitations that can still be redeemed.
func (s *Strand) Invitations(ctx context.Context, level Level) ([]strandline.Invitation, error) {
	reply, err := call[jsonapi.Invitations](ctx, s.client, http.MethodGet, s.path+"/invitations?read="+string(level), nil)
	return reply.Invitations, err
}

// Revoke cancels an unused invitation.
func (s *Strand) Revoke(ctx context.Context, id string) (strandline.Position, error) {
	return s.commit(ctx, http.MethodDelete, "/invitations/"+url.PathEscape(id), nil)
}

// Relays lists the addresses of the strand's relays.
func (s *Strand) Relays(ctx context.Context) ([]string, error) {
	reply, err := call[jsonapi.Relays](ctx, s.client, http.MethodGet, s.path+"/relays", nil)
	return reply.Relays, err
}

// AddRelay adds a relay.
func (s *Strand) AddRelay(ctx context.Context, address string) (strandline.Position, error) {
	return s.commit(ctx, http.MethodPost, "/relays", jsonapi.Address{Address: address})
}

// RemoveRelay removes a relay.
func (s *Strand) RemoveRelay(ctx context.Context, address string) (strandline.Position, error) {
	return s.commit(ctx, http.MethodDelete, "/relays", jsonapi.Address{Address: address})
}

// Hosts lists the ids of the strand's hosts.
func (s *Strand) Hosts(ctx context.Context) ([]string, error) {
	reply, err := call[jsonapi.Hosts](ctx, s.client, http.MethodGet, s.path+"/hosts", nil)
	return reply.Hosts, err
}

// AddHost makes a host a storage member.
func (s *Strand) AddHost(ctx context.Context, address string) error {
	return s.do(ctx, http.MethodPost, "/hosts", jsonapi.Address{Address: address})
}

// RemoveHost removes a host, given its address or device id.
func (s *Strand) RemoveHost(ctx context.Context, address string) (strandline.Position, error) {
	return s.commit(ctx, http.MethodDelete, "/hosts", jsonapi.Address{Address: address})
}

// Recover continues a strand whose storage majority is gone for good.
func (s *Strand) Recover(ctx context.Context, lost ...string) (strandline.Recovery, error) {
	return s.RecoverWith(ctx, strandline.RecoverOptions{Lost: lost})
}

// RecoverWith is Recover with all its options.
func (s *Strand) RecoverWith(ctx context.Context, o strandline.RecoverOptions) (strandline.Recovery, error) {
	return call[strandline.Recovery](ctx, s.client, http.MethodPost, s.path+"/recover", o)
}

func (s *Strand) commit(ctx context.Context, method, path string, request any) (strandline.Position, error) {
	reply, err := call[jsonapi.Committed](ctx, s.client, method, s.path+path, request)
	return reply.Position, err
}

func (s *Strand) do(ctx context.Context, method, path string, request any) error {
	_, err := call[struct{}](ctx, s.client, method, s.path+path, request)
	return err
}
