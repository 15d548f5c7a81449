package api

import (
	"cmp"
	"context"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

func members(ctx context.Context, c call) (any, error) {
	opts, err := readOptions(jsonapi.Level(c.URL.Query().Get("read")))
	if err != nil {
		return nil, err
	}
	members, err := c.strand.Members(ctx, opts...)
	return jsonapi.Members{Members: list(members)}, err
}

func grant(ctx context.Context, c call, q jsonapi.Grant) (any, error) {
	switch {
	case q.Role != "" && q.Can != "":
		return nil, failure.New(failure.Invalid, `give "can" or "role", and not both`)
	case q.Role != "":
		return committed(c.strand.GrantRole(ctx, c.PathValue("who"), q.Role))
	}
	return committed(c.strand.Grant(ctx, c.PathValue("who"), q.Can))
}

func remove(ctx context.Context, c call) (any, error) {
	revoke := c.URL.Query().Get("revoke_keys")
	if revoke != "" && revoke != "true" && revoke != "false" {
		return nil, failure.New(failure.Invalid, `"revoke_keys" is true or false, not %.40q`, revoke)
	}
	return c.strand.RemoveWith(ctx, c.PathValue("who"), strandline.RemoveOptions{RevokeKeys: revoke != "false"})
}

func nameDevice(ctx context.Context, c call, q jsonapi.DeviceName) (any, error) {
	return committed(c.strand.NameDevice(ctx, c.PathValue("who"), q.Name))
}

func rename(ctx context.Context, c call, q jsonapi.DeviceName) (any, error) {
	return committed(c.strand.Rename(ctx, c.PathValue("who"), q.Name))
}

func eraseNames(ctx context.Context, c call) (any, error) {
	return committed(c.strand.EraseNames(ctx, c.PathValue("who")))
}

func newRecoveryKey(ctx context.Context, c call, q jsonapi.DraftKey) (any, error) {
	return c.strand.CommitRecoveryKey(ctx, cmp.Or(q.Key, c.strand.DraftRecoveryKey()))
}

func (s *Server) newKeyForAll(ctx context.Context, _ call, q jsonapi.DraftKey) (any, error) {
	return s.node.CommitRecoveryKey(ctx, cmp.Or(q.Key, strandline.DraftRecoveryKey()))
}

func (s *Server) joinAll(ctx context.Context, _ call, q jsonapi.JoinAll) (any, error) {
	ctx, cancel := s.untilStopping(ctx)
	defer cancel()
	strands, err := s.node.JoinAll(ctx, q.Pool, q.JoinOptions)
	return jsonapi.Outcomes{Strands: strands}, err
}

func draftRecoveryKey(_ context.Context, c call) (any, error) {
	c.w.Header().Set("Cache-Control", "no-store")
	return jsonapi.DraftKey{Key: c.strand.DraftRecoveryKey()}, nil
}

func strandAddress(_ context.Context, c call) (any, error) {
	address, err := c.strand.Address()
	return jsonapi.Address{Address: address}, err
}

func deleteStrand(ctx context.Context, c call) (any, error) {
	return map[string]string{"strand": c.strand.Name()}, c.strand.Delete(ctx)
}

func leave(ctx context.Context, c call) (any, error) { return committed(c.strand.Leave(ctx)) }

func invitations(ctx context.Context, c call) (any, error) {
	opts, err := readOptions(jsonapi.Level(c.URL.Query().Get("read")))
	if err != nil {
		return nil, err
	}
	invitations, err := c.strand.Invitations(ctx, opts...)
	return jsonapi.Invitations{Invitations: list(invitations)}, err
}

func invite(ctx context.Context, c call, q jsonapi.Invite) (any, error) {
	if q.Lifetime != "" {
		var err error
		if q.Expires, err = time.ParseDuration(q.Lifetime); err != nil || q.Expires <= 0 {
			return nil, failure.New(failure.Invalid, `"expires" is a length of time such as "30m" or "24h", not %.40q`, q.Lifetime)
		}
	}
	return c.strand.Invite(ctx, q.InviteOptions)
}

func revoke(ctx context.Context, c call) (any, error) {
	return committed(c.strand.Revoke(ctx, c.PathValue("id")))
}

func relays(_ context.Context, c call) (any, error) {
	relays, err := c.strand.Relays()
	return jsonapi.Relays{Relays: list(relays)}, err
}

func addRelay(ctx context.Context, c call, q jsonapi.Address) (any, error) {
	return committed(c.strand.AddRelay(ctx, q.Address))
}

func removeRelay(ctx context.Context, c call, q jsonapi.Address) (any, error) {
	return committed(c.strand.RemoveRelay(ctx, q.Address))
}

func hosts(_ context.Context, c call) (any, error) {
	hosts, err := c.strand.Hosts()
	return jsonapi.Hosts{Hosts: list(hosts), Pool: c.strand.PoolID()}, err
}

func addHost(ctx context.Context, c call, q jsonapi.Address) (any, error) {
	return done, c.strand.AddHost(ctx, q.Address)
}

func removeHost(ctx context.Context, c call, q jsonapi.Address) (any, error) {
	return committed(c.strand.RemoveHost(ctx, q.Address))
}
