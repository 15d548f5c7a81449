package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/device/light"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/migration"
	"github.com/strandline/strandline/internal/strands/poolclient"
	"github.com/strandline/strandline/internal/trust/invite"
)

// siteOperations are those that need no device.
var siteOperations = map[string]func(*service, call) (any, error){
	"inspect": func(_ *service, c call) (any, error) {
		l, err := invite.Parse(textIn(c.args, "link"))
		return linkTo(l), err
	},
	"draftKeyForAll": func(*service, call) (any, error) { return invite.NewKeyForAll().String(), nil },
	"keepKeyForAll": func(s *service, c call) (any, error) {
		key, private, err := invite.ParseKeyForAll(textIn(c.args, "key"))
		if err == nil {
			_, err = s.askSite(c.ctx, "keepKeyForAll", bytesTo(private[ed25519.SeedSize:]))
		}
		return key.String(), err
	},
	"findStrands": (*service).findStrands,
}

// askSite calls a function of site.ts, and returns its bytes, if it gives any.
func (s *service) askSite(ctx context.Context, function string, args ...any) ([]byte, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timing.Pursuit, failure.New(failure.Overloaded, "the browser's storage is not answering"))
	defer cancel()
	value, err := await(ctx, s.host.Get("site").Call(function, args...))
	if err != nil || value.IsUndefined() {
		return nil, storageFailure(err)
	}
	return bytesOf(value), nil
}

func (s *service) readKeyForAll(ctx context.Context, d *light.Device) error {
	if err := s.readingKey.LockUnless(ctx); err != nil {
		return err
	}
	defer s.readingKey.Unlock()
	key, err := s.askSite(ctx, "keyForAll")
	if len(key) == ed25519.PublicKeySize {
		d.SetKeyForAll(key)
	}
	return err
}

func (s *service) offerKey(ctx context.Context, again bool) error {
	if err := s.readKeyForAll(ctx, s.device); err != nil {
		return err
	}
	return s.device.OfferKey(ctx, again)
}

// checkPool spares a browser the wait for relays that it can't call. Most of them must answer.
func checkPool(address string) error {
	l, err := invite.ParsePoolAddress(address)
	if err == nil && 2*len(slices.DeleteFunc(slices.Clone(l.Relays), relayaddr.TakesBrowsers)) >= len(l.Relays) {
		return failure.New(failure.Invalid, "a browser can use a pool only if most of the relays in its address run with --web")
	}
	return err
}

func (s *service) create(c call) error {
	name, pool, files := textIn(c.args, "name"), textIn(c.args, "pool"), filesIn(c.args)
	if _, err := migration.Parse(files); len(files) > 0 && err != nil {
		return err
	}
	if s.device == nil || !s.device.Created(name) {
		if err := checkPool(pool); err != nil {
			return err
		}
		seed, err := s.askSite(c.ctx, "creator")
		if err != nil {
			return err
		} else if len(seed) != ed25519.SeedSize {
			return errors.New("the site's key is damaged")
		}
		d, err := light.Create(c.ctx, s.config, pool, poolclient.Commission{
			Creator: ed25519.NewKeyFromSeed(seed), Name: name, MemberName: textIn(c.args, "as"),
			DefaultCan: textIn(c.args, "defaultCan"), MigrationKey: textIn(c.args, "migrationKey"),
		})
		if err := s.admitted(c, d, err); err != nil {
			return err
		}
	}
	if len(files) == 0 {
		return nil
	}
	if _, _, err := s.device.Migrate(c.ctx, files); err != nil {
		return failure.Unfinished(err, "the strand has been created, but lacks some of its migrations: %v. Finish with migrate, or repeat the call", err)
	}
	return nil
}

// findStrands gives each strand with what returnTo needs of it, and with them any reason why there may be more.
func (s *service) findStrands(c call) (any, error) {
	pool := textIn(c.args, "pool")
	if err := checkPool(pool); err != nil {
		return nil, err
	}
	found, err := light.FindStrands(c.ctx, s.config, pool, textIn(c.args, "key"))
	if len(found) == 0 {
		return nil, err
	}
	return object{"doubt": failureTo(err), "strands": listTo(found, func(f poolclient.FoundStrand) object {
		id, _ := ids.StrandFrom(f.GetId())
		return object{"strand": f.GetName(), "strandId": id.String(), "disputed": f.Disputed, "record": bytesTo(wire.Marshal(f.FoundStrands_Strand))}
	})}, nil
}

func (s *service) returnTo(c call) error {
	key, found := textIn(c.args, "key"), poolclient.FoundStrand{FoundStrands_Strand: new(wire.FoundStrands_Strand), Disputed: c.args.Get("disputed").Truthy()}
	if err := wire.Unmarshal(bytesOf(c.args.Get("record")), found.FoundStrands_Strand); err != nil {
		return err
	} else if s.device != nil {
		return s.device.Return(c.ctx, found, key)
	}
	d, err := light.Return(c.ctx, s.config, found, key)
	return s.admitted(c, d, err)
}
