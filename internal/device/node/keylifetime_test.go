package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestAShorterLifeAppliesOnlyToLaterKeys(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		admin, phone := c.devices[0], c.devices[3]
		submit := func(d *device, r strand.Request) error {
			_, err := d.strand().Submit(c.Context(), r)
			return err
		}
		pay := func(keys ...string) {
			for _, key := range keys {
				c.must(submit(phone, strand.Request{Program: phone.program(increment), Key: key}))
			}
		}
		after := func(d time.Duration) {
			for _, device := range c.devices {
				device.clockError.Store(int64(d))
			}
			time.Sleep(time.Minute)
			admin.mustExec("CREATE TABLE t" + d.String() + "(a)")
		}
		if err := submit(phone, strand.Request{Op: roster.SetKeyLifetime(time.Hour)}); !errors.Is(err, failure.Forbidden) {
			c.Errorf("a member that is no admin got %v", err)
		}
		for _, life := range []time.Duration{-time.Hour, 0, time.Hour - time.Second, roster.DefaultKeyLifetime + time.Second} {
			if err := submit(admin, strand.Request{Op: roster.SetKeyLifetime(life)}); !errors.Is(err, failure.Invalid) {
				c.Errorf("a life of %v gave %v", life, err)
			}
		}
		pay("long")
		c.must(submit(admin, strand.Request{Op: roster.SetKeyLifetime(time.Hour)}))
		pay("short")
		after(58 * time.Minute)
		pay("second", "long", "short")
		phone.wantCount(strand.Fresh, 3)
		after(80 * time.Minute)
		pay("third", "long", "second")
		phone.wantCount(strand.Fresh, 4)
		if err := submit(phone, strand.Request{Program: phone.program(increment), Key: "short"}); !errors.Is(err, failure.Spent) {
			c.Errorf("after its life, the key gave %v", err)
		}
		if err := submit(phone, strand.Request{Op: roster.ForgetKeys()}); !errors.Is(err, failure.Forbidden) {
			c.Errorf("a member that is no admin got %v", err)
		}
		phone.wantCount(strand.Fresh, 4)
		c.must(submit(admin, strand.Request{Op: roster.ForgetKeys()}))
		pay("short", "third", "long", "second")
		phone.wantCount(strand.Fresh, 5)
	})
}

func TestAResendThatOutlivesItsKeyPaysOnce(t *testing.T) {
	for _, queued := range []bool{false, true} {
		t.Run(fmt.Sprint("queued ", queued), func(t *testing.T) {
			run(t, 3, 1, func(c *cluster) {
				admin, phone := c.devices[0], c.devices[3]
				c.must(admin.op(roster.SetKeyLifetime(time.Hour)))
				phone.wantCount(strand.Fresh, 0)
				c.net.SetFate(func(_, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
					return oneWay, to == phone.id && envelopeOf(message).GetVerdicts() != nil
				})
				if queued {
					_, err := phone.strand().Outbox().Add(c.Context(), phone.program(increment), "k", time.Time{})
					c.must(err)
				} else if _, err := phone.strand().Submit(c.Context(), strand.Request{Program: phone.program(increment), Key: "k"}); !errors.Is(err, failure.UnknownOutcome) {
					c.Fatal("the write gave", err)
				}
				admin.awaitCount(1)
				for _, d := range c.devices {
					d.clockError.Store(int64(2 * time.Hour))
				}
				time.Sleep(time.Minute)
				admin.mustExec("CREATE TABLE later(a)")
				c.must(admin.op(roster.ForgetKeys()))
				_, err := admin.strand().Submit(c.Context(), strand.Request{Program: admin.program("DROP TABLE later"), Key: "later"})
				if kept := admin.keysInFirstPage(); err != nil || kept != 1 {
					c.Fatalf("%d keys are kept: %v", kept, err)
				}
				c.net.SetFate(healthy)
				time.Sleep(time.Minute)
				phone.wantCount(strand.Fresh, 1)
				if entries, err := phone.strand().Outbox().List(); err != nil || len(entries) != 1 || entries[0].Position == 0 {
					c.Errorf("the outbox has %+v, %v", entries, err)
				}
			})
		})
	}
}

func TestARepeatPaysNothingAfterARecoveryFromAPhone(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		phone := c.join("admin")
		payment := strand.Request{Program: phone.program(increment), Key: "k"}
		first, err := phone.strand().Submit(c.Context(), payment)
		c.must(err)
		phone.wantCount(strand.Fresh, 1)
		for _, voter := range c.devices[:3] {
			voter.crash()
		}
		_, err = phone.strand().Recover(c.Context())
		c.must(err)
		again, err := phone.strand().Submit(c.Context(), payment)
		if err != nil || again.Position != first.Position || string(again.Results) != string(first.Results) {
			c.Errorf("the payment gave %+v, and its repeat %+v, %v", first, again, err)
		}
		phone.wantCount(strand.Fresh, 1)
	})
}

func TestSpentKeysLoseTheirResultsThoughNoNewKeyFollows(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		const secrets = "SELECT count(*) FROM strand_private_key_pages WHERE instr(data, CAST('secret' AS BLOB))"
		admin := c.devices[0]
		c.must(admin.op(roster.SetKeyLifetime(time.Hour)))
		_, err := admin.execUnder("k", increment+" RETURNING 'secret'")
		c.must(err)
		time.Sleep(50 * time.Minute)
		admin.mustExec(increment)
		if time.Sleep(time.Minute); admin.value(secrets) == int64(0) {
			c.Error("a live key has lost its results")
		}
		time.Sleep(time.Hour)
		admin.stop()
		admin.start()
		admin.mustExec(increment)
		if time.Sleep(time.Minute); admin.value(secrets) != int64(0) {
			c.Error("the results outlast their key's life")
		}
		if _, err := admin.execUnder("k", increment+" RETURNING 'secret'"); !errors.Is(err, failure.Spent) {
			c.Error("the repeat gave", err)
		}
	})
}
