package node_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
)

var traceTraffic = flag.Bool("packets", false, "have TestTrafficOfAPayment log each message, and each packet")

// TestTrafficOfAPayment accounts for every message and packet, for each way in which a strand is used. Run it with -v.
// A limit is for the phones' packets, with room for the devices' keys, which decide relays and moments. Most of the voters' packets here
// are keepalives, marks and acknowledgements, which a real host shares among many strands.
func TestTrafficOfAPayment(t *testing.T) {
	for name, c := range map[string]struct {
		habit
		limit float64
	}{
		"a phone wakes to pay":               {habit{payers: 1, sleeps: true, gap: 30 * time.Second, payments: 6}, 4000},
		"a phone announces its payment":      {habit{payers: 1, sleeps: true, expects: true, gap: 30 * time.Second, payments: 6}, 5500},
		"a phone wakes after hours":          {habit{payers: 1, sleeps: true, gap: 125 * time.Minute, payments: 1}, 8000},
		"twenty phones wake to pay and read": {habit{payers: 20, sleeps: true, reads: true, gap: 4 * time.Second, payments: 40}, 7200},
		"ten replicas idle in a quiet one":   {habit{payers: 1, idlers: 10, gap: 2 * time.Second, payments: 40}, 5200},
		"twenty pay into a busy one":         {habit{payers: 20, gap: 100 * time.Millisecond, payments: 300}, 3500},
	} {
		t.Run(name, func(t *testing.T) {
			runWorld(t, 3, func(w *world) {
				m := newMarket(w, c.habit)
				m.trade()
				m.account.reset()
				m.trade()
				if sent := m.account.report(w, c.payments); sent > c.limit {
					w.Errorf("the phones' packets took %.0f bytes for each payment, and the limit is %.0f", sent, c.limit)
				}
			})
		})
	}
}

// The relays' links end a network's capacity. The least of several payments counts, since keepalives fall among the others.
func TestWhatRelaysSendForAWokenPhonesPayment(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		m := newMarket(w, habit{payers: 1, sleeps: true})
		least := sums{}
		for i := range 12 {
			payment := m.draws.By(1 + i)
			request := m.request(payment.ID.String(), m.economy.Teller(load.OneShot).Statements(payment))
			time.Sleep(6 * time.Second)
			m.phones[0].node.Resume()
			m.account.reset()
			m.account.setOpen(true)
			_, err := m.phones[0].strand().Submit(m.Context(), request)
			w.must(err)
			m.account.setOpen(false)
			m.phones[0].node.Suspend()
			for _, way := range []string{"relays to phones", "relays to voters"} {
				if s := m.account.packets[way]; i == 0 || s.bytes < least[way].bytes {
					least[way] = s
				}
			}
		}
		for way, limit := range map[string]sum{"relays to phones": {2, 500}, "relays to voters": {12, 3000}} {
			if got := least[way]; got.count > limit.count || got.bytes > limit.bytes {
				w.Errorf("%s: %d packets of %d bytes, and the limit is %v", way, got.count, got.bytes, limit)
			}
		}
	})
}

// One of Payday's hosts leads about 25 commits a second that a given fellow follows, each in another strand.
func TestWhatRelaysSendVotersForACommitInAQuietStrand(t *testing.T) {
	const rounds, gap = 10, 40 * time.Millisecond
	runWorld(t, 1, func(w *world) {
		a := &account{roles: map[netip.Addr]string{w.relays[0].host: "relays"}}
		for _, role := range []string{"voters", "voters", "voters", "phones"} {
			a.roles[w.hosts[w.newNode(w.relays...)]] = role
		}
		strands := make([]*strand.Strand, 25)
		for i := range strands {
			s, err := w.devices[0].node.Strand(w.foundOnAll(fmt.Sprint("s", i), false).Membership().GetName())
			w.must(err)
			strands[i] = s
		}
		w.devices[3].node.Suspend()
		w.packets.SetFilter(a.notePacket)
		time.Sleep(time.Minute)
		var paying sync.WaitGroup
		program, random := w.devices[0].program(increment), rand.New(rand.NewPCG(1, 2))
		for i := range (1 + rounds) * len(strands) {
			if i == len(strands) {
				a.reset()
				a.setOpen(true)
			}
			paying.Go(func() {
				if _, err := strands[i%len(strands)].Submit(w.Context(), strand.Request{Program: program}); err != nil {
					w.Error(err)
				}
			})
			time.Sleep(time.Duration(random.ExpFloat64() * float64(gap)))
		}
		paying.Wait()
		a.setOpen(false)
		sent, commits := a.packets["relays to voters"], float64(rounds*len(strands))
		packets, bytes := float64(sent.count)/commits, float64(sent.bytes)/commits
		if w.Logf("a commit took %.2f packets and %.0f bytes", packets, bytes); packets > 4.55 || bytes > 995 {
			w.Error("that is too much")
		}
	})
}

// habit is how a strand's members behave. Payers take turns, and idlers only keep a replica.
type habit struct {
	payers, idlers, payments int
	gap                      time.Duration
	// sleeps has a payer awake for 3 s around each payment, and reads has it make a fresh read then.
	sleeps, reads bool
	// expects has it announce each payment a second earlier.
	expects bool
}

// market is a strand with the lab's ledger, on broadband's delays.
type market struct {
	*world
	habit
	economy load.Economy
	draws   load.Payments
	phones  []*device
	account *account
}

func newMarket(w *world, h habit) *market {
	m := &market{world: w, habit: h, economy: load.Economy{Accounts: 20}, account: &account{roles: map[netip.Addr]string{}}}
	m.draws, w.tap = m.economy.Payments(rand.New(rand.NewPCG(1, 2))), m.account.tap
	voters, first := w.foundWithPayee(3)
	_, err := voters[0].strand().Submit(w.Context(), m.request("", m.economy.Schema()))
	w.must(err)
	for m.phones = []*device{first}; len(m.phones) < h.payers+h.idlers; {
		m.phones = append(m.phones, w.admit(voters[0], w.newNode(), "write"))
	}
	place := func(host netip.Addr, role string, delay time.Duration) {
		m.account.roles[host] = role
		w.packets.SetLink(host.String(), packetnet.Link{Delay: delay})
	}
	for _, r := range w.relays {
		place(r.host, "relays", 0)
	}
	for _, d := range voters {
		place(w.hosts[d], "voters", 10*time.Millisecond)
	}
	for _, d := range m.phones {
		place(w.hosts[d], "phones", 20*time.Millisecond)
		if d.wantCount(strand.Fresh, 1); h.sleeps {
			d.node.Suspend()
		}
	}
	w.packets.SetFilter(m.account.notePacket)
	time.Sleep(time.Minute)
	return m
}

func (m *market) request(key string, statements []load.Statement) strand.Request {
	var batch []programs.Statement
	for _, s := range statements {
		batch = append(batch, programs.Statement{SQL: s.SQL, Args: s.Args})
	}
	program, err := programs.OneShot(batch, programs.OneShotOptions{})
	m.must(err)
	return strand.Request{Program: program, Key: key}
}

// trade makes the habit's payments. The account is shut in long pauses, whose keepalives are no payment's.
func (m *market) trade() {
	const aftermath = 6 * time.Second
	var paying sync.WaitGroup
	for i := range m.payments {
		payment := m.draws.By(1 + i%m.economy.Accounts)
		request := m.request(payment.ID.String(), m.economy.Teller(load.OneShot).Statements(payment))
		time.Sleep(m.gap - aftermath)
		m.account.setOpen(true)
		paying.Go(func() { m.pay(m.phones[i%m.payers], request) })
		time.Sleep(min(m.gap, aftermath))
		m.account.setOpen(false)
	}
	paying.Wait()
}

func (m *market) pay(phone *device, request strand.Request) {
	if m.sleeps {
		phone.node.Resume()
		defer phone.node.Suspend()
		defer time.Sleep(3 * time.Second)
	}
	if m.expects {
		phone.strand().Expect()
		time.Sleep(time.Second)
	}
	_, err := phone.strand().Submit(m.Context(), request)
	if err == nil && m.reads {
		_, err = phone.count(strand.Fresh)
	}
	if err != nil {
		m.Error(err)
	}
}

// account adds up the messages that devices send, by kind, and all packets, by the roles of their ends.
type account struct {
	roles map[netip.Addr]string

	mu                sync.Mutex
	open              bool
	messages, packets sums
}

type (
	sum  struct{ count, bytes int }
	sums map[string]sum
)

func (a *account) setOpen(open bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.open = open
}

func (a *account) reset() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.messages, a.packets = sums{}, sums{}
}

func (a *account) add(to *sums, name string, bytes int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.open || *to == nil {
		return
	}
	(*to)[name] = sum{(*to)[name].count + 1, (*to)[name].bytes + bytes}
	if *traceTraffic {
		fmt.Println(time.Now().Format("04:05.000"), name, bytes)
	}
}

func (a *account) notePacket(from, to netip.AddrPort, packet []byte) bool {
	a.add(&a.packets, a.roles[from.Addr()]+" to "+a.roles[to.Addr()], len(packet)+datagram.Overhead)
	return true
}

func (a *account) tap(n link.Network) link.Network { return tapped{n, a} }

type tapped struct {
	link.Network
	account *account
}

func (t tapped) Send(to ids.Device, m link.Message) {
	kind, e := "peer", new(wire.Envelope)
	if !wire.IsFrame(m.Data) && wire.Unmarshal(m.Data, e) == nil {
		kind = strings.ToLower(strings.TrimPrefix(fmt.Sprintf("%T", e.GetBody()), "*wire.Envelope_"))
	}
	t.account.add(&t.account.messages, kind, len(m.Data))
	t.Network.Send(to, m)
}

// report logs the account for each of so many payments, and returns the bytes that phones sent and received.
func (a *account) report(t testing.TB, payments int) float64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	each := func(n int) float64 { return float64(n) / float64(payments) }
	list := func(s sums) (rows string) {
		for _, name := range slices.Sorted(maps.Keys(s)) {
			rows += fmt.Sprintf("\n  %-16s %6.1f %6.0f B", name, each(s[name].count), each(s[name].bytes))
		}
		return rows
	}
	total := each(a.packets["phones to relays"].bytes + a.packets["relays to phones"].bytes)
	t.Logf("%s: %.0f bytes at the phones\nmessages%s\npackets%s", t.Name(), total, list(a.messages), list(a.packets))
	return total
}

func TestTrafficOfAnIdlePhone(t *testing.T) {
	const strands, watched, month = 10, 2 * time.Hour, 30 * 24 * time.Hour
	for metered, limit := range map[bool]float64{false: 45e6, true: 10e6} {
		t.Run(fmt.Sprint("metered ", metered), func(t *testing.T) {
			runWorld(t, 3, func(w *world) {
				a := &account{roles: map[netip.Addr]string{}}
				w.tap = a.tap
				for _, r := range w.relays {
					a.roles[r.host] = "relays"
				}
				for _, role := range []string{"voters", "voters", "voters", "phones"} {
					a.roles[w.hosts[w.newNode(w.relays...)]] = role
				}
				for i := range strands {
					w.foundOnAll(fmt.Sprint("s", i), true)
				}
				w.devices[3].node.NetworkChanged(metered)
				w.packets.SetFilter(a.notePacket)
				time.Sleep(30 * time.Minute)
				a.reset()
				a.setOpen(true)
				time.Sleep(watched)
				if monthly := a.report(w, 1) * float64(month/watched); monthly > limit {
					w.Errorf("it would use %.1f MB a month", monthly/1e6)
				} else {
					w.Logf("it would use %.1f MB a month", monthly/1e6)
				}
			})
		})
	}
}

func TestAMeteredPhoneThatHasLeftItsRelaysReturnsWhenItIsUsed(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		voters, phone := w.foundWithPayee(3)
		isReachable := func(d *device) bool {
			return slices.ContainsFunc(d.node.Network().Relays(ids.Strand{}), func(r link.RelayState) bool { return r.Reserved })
		}
		missCommit := func() {
			// Its check may fall in one such wait, but not in two.
			if time.Sleep(2 * time.Minute); isReachable(phone) {
				time.Sleep(2 * time.Minute)
			}
			if isReachable(phone) || !isReachable(voters[1]) {
				w.Fatal("only the voter should be reachable")
			}
			voters[0].mustExec(increment)
			time.Sleep(5 * time.Second)
		}
		phone.node.NetworkChanged(true)
		voters[1].node.NetworkChanged(true)

		missCommit()
		began := time.Now()
		if phone.wantCount(strand.Fresh, 2); time.Since(began) > 10*oneWay {
			w.Error("a read took", time.Since(began))
		}
		missCommit()
		w.rankedFor(phone)[0].kill()
		phone.commitsWithin(5 * time.Second)

		missCommit()
		defer phone.strand().Watch().Close()
		phone.awaitPosition(voters[0].strand().Status().Position, 3*time.Second)
		time.Sleep(5 * time.Minute)
		phone.awaitPosition(voters[0].mustExec(increment).Position, time.Second)
	})
}
