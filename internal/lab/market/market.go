// Package market measures what the open wallets of a large market's confined members cost its voters.
package market

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/lab/testbed"
	"github.com/strandline/strandline/internal/sql/programs"
)

const (
	// openingGap spreads the wallets' first answers, which are whole.
	openingGap = 5 * time.Millisecond
	// showsWithin is how soon a live query is promised to show a change.
	showsWithin = 5 * time.Second
	// listingEvery is how often something is put up for sale, which every wallet is then sent.
	listingEvery = 6 * time.Second
	patience     = time.Minute
)

// Options describe a run.
type Options struct {
	Members  int
	Rate     float64
	Duration time.Duration
	Profile  netlab.Profile
	// Readers gives the members read too, so that their SQL needs no window.
	Readers bool
	// Closed opens no wallet, and so leaves only the payments' cost.
	Closed bool
	// Photo, unless 0, is the size of one that a member posts with a listing, and that Viewers wallets then fetch at once.
	Photo, Viewers int
	// RelayCap, unless 0, is each relay's uplink.
	RelayCap netlab.Rate
}

// Result is a run's last line.
type Result struct {
	Members  int    `json:"members"`
	Profile  string `json:"profile"`
	Payments int    `json:"payments"`
	Failed   int    `json:"failed"`
	// VotersCores is all three voters' processor time, and KBPerCommit all that they send, IP headers included.
	VotersCores float64 `json:"voters_cores"`
	KBPerCommit float64 `json:"kb_per_commit"`
	// WalletMBPerHour is what the voters send and receive, divided among the wallets.
	WalletMBPerHour float64 `json:"wallet_mb_per_hour"`
	P50Ms           float64 `json:"p50_ms"`
	P99Ms           float64 `json:"p99_ms"`
	// These run from the payer's acknowledgement to the payee's live query. They can be negative.
	PayeeSeesP50Ms float64 `json:"payee_sees_p50_ms"`
	PayeeSeesP99Ms float64 `json:"payee_sees_p99_ms"`
	LoadAverage    float64 `json:"load_average"`
	*PhotoResult
	rig.Verdict
}

type market struct {
	Options
	env     rig.Env
	bed     *testbed.Bed
	admin   load.DB
	wallets []*wallet
	photo   photo
}

// payment is one that was offered. err is set if it wasn't acknowledged.
type payment struct {
	id         string
	payee      *wallet
	start, end time.Time
	err        error
}

// Run needs a network namespace of its own.
func Run(ctx context.Context, env rig.Env, o Options) (r Result, err error) {
	m := &market{Options: o, env: env}
	m.bed, err = testbed.Start(ctx, testbed.Options{
		Seed: env.Seed, Profile: o.Profile, Options: devnet.Options{Dir: env.Dir, Program: env.Program, Relays: 2, Storage: 3, Relayed: true, Place: m.place},
	})
	if err != nil {
		return r, err
	}
	defer func() { err = errors.Join(err, m.bed.Close()) }()
	if err := m.found(ctx); err != nil {
		return r, err
	}
	watching, closeWallets := context.WithCancel(ctx)
	var open sync.WaitGroup
	defer open.Wait()
	defer closeWallets()
	if !o.Closed {
		log.Printf("opening %d wallets", len(m.wallets))
		for _, w := range m.wallets {
			for query := range watched {
				open.Go(func() { w.watch(watching, query) })
			}
			time.Sleep(openingGap)
		}
		if late := m.await(ctx, patience, (*wallet).isOpen); late > 0 {
			return r, fmt.Errorf("%d wallets did not open", late)
		}
	}
	for _, relay := range m.bed.Processes(devnet.Relay) {
		if err := m.bed.Host(relay).SetLink(netlab.Link{Up: o.RelayCap}); err != nil {
			return r, err
		}
	}
	r, payments := m.measure(ctx)
	err = m.audit(ctx, &r, payments)
	return r, err
}

// place tells each relay of its uplink, as its operator would.
func (m *market) place(_ string, role devnet.Role) (at devnet.Placement, _ error) {
	if role == devnet.Relay && m.RelayCap > 0 {
		at.Flags = []string{"--bandwidth", fmt.Sprint(0.95*float64(m.RelayCap)/float64(netlab.Mbit), "Mbit")}
	}
	return at, nil
}

func (m *market) found(ctx context.Context) error {
	m.admin = m.bed.DBs(m.bed.Admin())[0]
	statements, err := strandline.Script(schema + map[bool]string{true: photos}[m.Photo > 0])
	if err == nil {
		err = m.admin.Batch(ctx, statements)
	}
	if err == nil {
		_, err = m.bed.StrandOn(m.bed.Admin()).SetRole(ctx, "member", can+map[bool]string{true: ",read"}[m.Readers]+map[bool]string{true: canWithPhotos}[m.Photo > 0])
	}
	if err != nil {
		return err
	}
	log.Printf("admitting %d members", m.Members)
	devices, err := m.bed.EmbedLight(ctx, m.Members)
	if err != nil {
		return err
	}
	for _, d := range devices {
		m.wallets = append(m.wallets, &wallet{Device: d.(load.Light).Device, received: map[string]time.Time{}})
	}
	return m.admin.Batch(ctx, []load.Statement{strandline.SQL(openAccounts), strandline.SQL(addPast, m.Members)})
}

// await returns how many wallets are still not as wanted after a while.
func (m *market) await(ctx context.Context, limit time.Duration, wanted func(*wallet) bool) int {
	late := slices.Clone(m.wallets)
	for over := time.Now().Add(limit); ; {
		if late = slices.DeleteFunc(late, wanted); len(late) == 0 || time.Now().After(over) || !load.SleepUntil(ctx, time.Now().Add(100*time.Millisecond)) {
			return len(late)
		}
	}
}

func (m *market) traffic() (sent, received int64) {
	for _, p := range m.bed.Processes(devnet.Storage) {
		t := m.bed.Host(p).Traffic()
		sent, received = sent+t.SentBytes, received+t.ReceivedBytes
	}
	return sent, received
}

func (m *market) measure(ctx context.Context) (r Result, payments []*payment) {
	log.Printf("offering %.0f payments a second for %v", m.Rate, m.Duration)
	r = Result{Members: m.Members, Profile: m.Profile.Name}
	var meters []func() rig.Cost
	for _, p := range m.bed.Processes(devnet.Storage) {
		meters = append(meters, rig.Meter(p.PID()))
	}
	sentBefore, receivedBefore := m.traffic()
	window, random := load.Window{To: time.Now()}.After(m.Duration), m.env.Random(1)
	var listing sync.WaitGroup
	listing.Go(func() {
		for at := window.From.Add(time.Second); at.Before(window.To) && load.SleepUntil(ctx, at); at = at.Add(listingEvery) {
			if err := m.admin.Batch(ctx, []load.Statement{strandline.SQL(addListing)}); err != nil {
				r.Violate("a listing failed: %v", err)
			}
		}
	})
	if m.Photo > 0 {
		listing.Go(func() { m.postPhoto(ctx, window.From.Add(2*time.Second)) })
	}
	load.OpenLoop(ctx, random, window, m.Rate, func(start time.Time) func() {
		payer := random.IntN(m.Members)
		p := &payment{id: fmt.Sprintf("%036d", random.Uint64()), payee: m.wallets[(payer+1+random.IntN(m.Members-1))%m.Members], start: start}
		payments = append(payments, p)
		return func() {
			_, p.err = m.wallets[payer].Commit(ctx, "", programs.Statement{SQL: `INSERT INTO pay VALUES (?, ?, 1, 'milk')`, Args: []any{p.id, p.payee.Member()}})
			p.end = time.Now()
		}
	})
	listing.Wait()
	for _, meter := range meters {
		r.VotersCores += meter().Cores
	}
	r.VotersCores = math.Round(100*r.VotersCores) / 100
	sent, received := m.traffic()
	r.Payments, r.LoadAverage = len(payments), rig.LoadAverage()
	r.KBPerCommit = load.Ratio(sent-sentBefore, 1000*int64(len(payments)))
	r.WalletMBPerHour = load.Ratio(float64(sent-sentBefore+received-receivedBefore)/1e6, float64(m.Members)*time.Since(window.From).Hours())
	return r, payments
}

// audit compares what was acknowledged and shown with the ledger, and adds the waits.
func (m *market) audit(ctx context.Context, r *Result, payments []*payment) error {
	accounts, err := m.admin.Query(ctx, strandline.SQL(`SELECT member, balance, (SELECT count(*) FROM listings), (SELECT sum(balance) FROM accounts) FROM accounts`))
	if err != nil {
		return err
	}
	rows, err := m.admin.Query(ctx, strandline.SQL(`SELECT id FROM payments WHERE amount > 0`))
	if err != nil {
		return err
	}
	balances, stored := map[any]any{}, map[any]bool{}
	for _, row := range accounts {
		balances[row[0]] = row[1]
	}
	for _, row := range rows {
		stored[row[0]] = true
	}
	if sum := accounts[0][3]; sum != int64(0) {
		r.Violate("the balances add up to %v", sum)
	}
	if listed, _ := accounts[0][2].(int64); !m.Closed {
		if late := m.await(ctx, showsWithin, func(w *wallet) bool { return w.shows(balances[w.Member()], int(listed)) }); late > 0 {
			r.Violate("%d wallets don't show their balances and the listings", late)
		}
	}
	var waits, lags load.Durations
	for _, p := range payments {
		seenAt, seen := p.payee.sawAt(p.id)
		switch waits = append(waits, p.end.Sub(p.start)); {
		case p.err != nil:
			if r.Failed++; stored[p.id] && !errors.Is(p.err, failure.UnknownOutcome) {
				r.Violate("the payment %s was refused, and has committed", p.id)
			}
		case !stored[p.id]:
			r.Violate("the payment %s was acknowledged, and is missing", p.id)
		case seen:
			lags = append(lags, seenAt.Sub(p.end))
		case !m.Closed:
			r.Violate("the payment %s was never shown to its payee", p.id)
		}
	}
	r.P50Ms, r.P99Ms, r.PayeeSeesP50Ms, r.PayeeSeesP99Ms = waits.Ms(0.5), waits.Ms(0.99), lags.Ms(0.5), lags.Ms(0.99)
	if m.Photo > 0 {
		m.photo.report(r, payments)
	}
	if _, err := m.wallets[0].Read(ctx, programs.Statement{SQL: `SELECT count(*) FROM payments`}); errors.Is(err, failure.Forbidden) == m.Readers {
		r.Violate("reading all the payments gave %v", err)
	}
	for _, w := range m.wallets {
		w.mu.Lock()
		r.Add(w.verdict)
		w.mu.Unlock()
	}
	r.Add(m.bed.Crashes())
	return nil
}
