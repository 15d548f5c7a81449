package courier

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// TestTranscripts plays the stories in testdata. After a change of behaviour, run it with -rewrite and read the diff.
//
// Voters are v1, v2 and so on, with the seats 1, 2 and so on. Rounds and transactions are numbered from 1.
//
//	start [voters=N] [led]              a new machine; if led, v1 has just been confirmed in term 1 by round 1
//	delay d=D; heard V; unsent V n=N    what the network says; unsent takes steady for that lane
//	flowing                             other strands' messages are always on their way, and are answered
//	busy V; no-call V                   V has had no time for a probe; for a handshake
//	write [n=N] [deadline=D] [bytes=N] [cancel=TX] [quiet]
//	read; find; poll; warm; fed; forget; curious; refusal
//	council voters=(V, ...)
//	standing V [round=N] [term=N] [seat=N] [leading [index=N] [voters=(N, ...)] [denied] [crowded]] [awaits-relay]
//	verdict V tx=(TX, ...) [cancel] [refused=CODE [retry=D]] [rejected] [missing] [flooded]; verdict V [busy] [not-leading]
//	give-up tx=TX
//	wait d=D; pause d=D                 time passes; without the machine's being called
//	sleep d=D                           only the wall clock goes on
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		t.Helper()
		s := new(story)
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			t.Helper()
			s.t, s.line = t, d
			s.play()
			s.advance()
			said := s.said
			if s.said = nil; d.HasArg("quiet") || d.Cmd == "start" {
				return ""
			}
			return strings.Join(said, "\n")
		})
	})
}

// story is a machine, and the world as the transcript says that it is.
type story struct {
	t    *testing.T
	line *datadriven.TestData
	said []string
	// slept is how far the wall clock has gained.
	slept time.Duration

	m          *machine
	now, wake  time.Time
	delay      time.Duration
	flowing    bool
	heard      map[ids.Device]time.Time
	turnedAway map[ids.Device]time.Time
	unsent     map[[2]int]int
	rounds     []uint64
	latest     map[ids.Device]int // the round that each voter was last sent
	deliveries []*delivery
	// endings say what became of each request.
	endings map[*request]func() string
}

func (s *story) Estimate(ids.Device) link.Estimate { return link.Estimate{Delay: s.delay} }
func (s *story) Delay(ids.Device) time.Duration    { return s.delay }

func (s *story) Heard(d ids.Device) time.Time {
	if s.flowing {
		return s.now
	}
	return s.heard[d]
}

func (s *story) BusyUntil(d ids.Device) time.Time { return s.turnedAway[d] }

func (s *story) Unsent(d ids.Device, lane link.Lane) int {
	return s.unsent[[2]int{int(d[0]), int(lane)}]
}

func (s *story) Delivering(d ids.Device, lane link.Lane) bool {
	return s.flowing || s.Unsent(d, lane) > 0
}

func arg[T any](s *story, key string, otherwise T) T {
	s.line.MaybeScanArgs(s.t, key, &otherwise)
	return otherwise
}

func (s *story) voter(name string) ids.Device {
	n, err := strconv.Atoi(strings.TrimPrefix(name, "v"))
	if err != nil {
		s.line.Fatalf(s.t, "%v", err)
	}
	return ids.Device{byte(n)}
}

// sender returns the voter that the line is about, which counts as heard.
func (s *story) sender() ids.Device {
	d := s.voter(s.line.CmdArgs[0].Key)
	s.heard[d] = s.now
	return d
}

func (s *story) say(format string, args ...any) {
	s.said = append(s.said, fmt.Sprintf("%6s ", s.now.Sub(s.m.born).Round(time.Millisecond))+fmt.Sprintf(format, args...))
}

func (s *story) play() {
	commands := map[string]func(){
		"start": s.start, "write": s.write, "standing": s.standing, "verdict": s.verdict, "wait": s.wait, "council": s.council,
		"read":    func() { s.ask(forIndex) },
		"find":    func() { s.ask(forLeader) },
		"poll":    func() { s.ask(forMajority) },
		"warm":    func() { s.say("ready: %v", s.m.expectWrite(s.now)) },
		"fed":     func() { s.m.fed(s.now, arg(s, "age", time.Duration(0))) },
		"forget":  func() { s.m.forget() },
		"delay":   func() { s.delay = arg(s, "d", time.Duration(0)) },
		"heard":   func() { s.sender() },
		"give-up": func() { s.m.giveUp(s.now, s.deliveries[arg(s, "tx", 0)-1], context.Canceled) },
		"leave":   func() { s.m.dropQuery(s.now, s.m.queries[0], context.Canceled) },
		"unsent": func() {
			lane := map[bool]link.Lane{false: link.Early, true: link.Steady}[s.line.HasArg("steady")]
			s.unsent[[2]int{int(s.voter(s.line.CmdArgs[0].Key)[0]), int(lane)}] = arg(s, "n", 0)
		},
		"curious": func() { s.m.poll(s.now, wire.Probe_CURIOUS) },
		"refusal": func() { s.say("refusal: %s", describe(s.m.refusal(s.now, s.now.Add(time.Second)))) },
		"busy":    func() { s.m.putOff(s.now, s.sender()) },
		"no-call": func() { s.turnedAway[s.voter(s.line.CmdArgs[0].Key)] = s.now.Add(arg(s, "for", timing.Search)) },
		"flowing": func() { s.flowing = true },
		"sleep":   func() { s.slept += arg(s, "d", time.Duration(0)) },
		"pause":   func() { s.now = s.now.Add(arg(s, "d", time.Duration(0))) },
	}
	if commands[s.line.Cmd] == nil {
		s.line.Fatalf(s.t, "unknown command")
	}
	if s.m != nil {
		s.m.noticeSleep(s.now)
	}
	commands[s.line.Cmd]()
}

func (s *story) start() {
	*s = story{
		t: s.t, line: s.line, now: time.Unix(1e9, 0), turnedAway: map[ids.Device]time.Time{},
		latest: map[ids.Device]int{}, heard: map[ids.Device]time.Time{}, unsent: map[[2]int]int{}, endings: map[*request]func() string{},
	}
	var voters []ids.Device
	for i := range arg(s, "voters", 3) {
		voters = append(voters, ids.Device{byte(i + 1)})
	}
	s.m = newMachine(s.now, 1<<40, council.New(0, 0, voters...))
	s.m.paths, s.m.wall = s, func() time.Time { return s.now.Add(s.slept) }
	s.m.removed = func() bool { return false }
	s.m.joinedAt, s.m.jitter = func() uint64 { return 1 }, func(time.Duration) time.Duration { return 0 }
	if s.line.HasArg("led") {
		s.delay = 60 * time.Millisecond
		s.ask(forLeader)
		s.advance()
		for i, d := range voters {
			s.m.standing(s.now, d, s.standingOf(d, 1, i == 0))
		}
	}
}

func (s *story) council() {
	var voters []ids.Device
	for _, name := range arg(s, "voters", []string(nil)) {
		voters = append(voters, s.voter(name))
	}
	s.m.adopt(council.New(0, s.m.council.GetNumber()+1, voters...))
}

func (s *story) standingOf(d ids.Device, r int, leading bool) *wire.Standing {
	standing := &wire.Standing{
		ProbeSent: s.rounds[r-1], Term: arg(s, "term", uint64(1)), Seat: arg(s, "seat", uint64(d[0])), Voting: true, Leading: leading,
	}
	if leading {
		for _, voter := range council.Devices(s.m.council) {
			standing.Voters = append(standing.Voters, uint64(voter[0]))
		}
		standing.Index, standing.ClockMs = arg(s, "index", uint64(0)), 1_000_000+s.now.Sub(s.m.born).Milliseconds()
	}
	return standing
}

func (s *story) standing() {
	from := s.sender()
	standing := s.standingOf(from, arg(s, "round", s.latest[from]), s.line.HasArg("leading"))
	standing.Voters = arg(s, "voters", standing.GetVoters())
	standing.Crowded, standing.AwaitsRelay = s.line.HasArg("crowded"), s.line.HasArg("awaits-relay")
	if s.line.HasArg("denied") {
		standing.Denial = &wire.Failure{Code: string(failure.Removed), Message: "removed"}
	}
	s.m.standing(s.now, from, standing)
}

func (s *story) ask(kind queryKind) {
	q := &query{kind: kind}
	s.endings[&q.request] = func() string {
		name := fmt.Sprintf("%s of %v", []string{"read", "find", "poll"}[kind], q.began.Sub(s.m.born))
		if q.err == nil && kind == forIndex {
			return fmt.Sprint(name, ": index ", q.claim.GetIndex())
		}
		return name + ": " + describe(q.err)
	}
	s.m.ask(s.now, q)
}

func describe(err error) string {
	switch e := failure.From(err); {
	case e == nil:
		return "done"
	case e.RetryAfter > 0:
		return fmt.Sprintf("%s, retry after %v", e.Code, e.RetryAfter)
	default:
		return fmt.Sprintf("%s (%s)", e.Code, e.Message)
	}
}

func (s *story) write() {
	for range arg(s, "n", 1) {
		tx := &wire.Transaction{Sequence: uint64(len(s.deliveries) + 1), Program: make([]byte, arg(s, "bytes", 1))}
		if s.line.HasArg("cancel") {
			tx = &wire.Transaction{Sequence: arg(s, "cancel", uint64(0)), Cancel: true}
		}
		d := s.m.prepare(&wire.Submit{Transactions: []*wire.Transaction{tx}})
		s.deliveries = append(s.deliveries, d)
		s.endings[&d.request] = func() string {
			switch answer := s.m.collect(s.now, d, 0); {
			case answer.InDoubt:
				return nameOf(tx.GetSequence(), tx.GetCancel()) + ": in doubt: " + describe(d.err)
			case answer.Verdict == nil:
				return nameOf(tx.GetSequence(), tx.GetCancel()) + ": final: " + describe(d.err)
			default:
				return nameOf(tx.GetSequence(), tx.GetCancel()) + ": verdict: " + describe(answer.Verdict.GetFailure().Err())
			}
		}
		var deadline time.Time
		if s.line.HasArg("deadline") {
			deadline = s.now.Add(arg(s, "deadline", time.Duration(0)))
		}
		s.m.begin(s.now, d, deadline)
		s.advance()
	}
}

func nameOf(sequence uint64, cancel bool) string {
	return fmt.Sprint(map[bool]string{false: "tx ", true: "cancel "}[cancel], sequence)
}

func (s *story) verdict() {
	list := &wire.Verdicts{Busy: s.line.HasArg("busy"), NotLeading: s.line.HasArg("not-leading"), Flooded: s.line.HasArg("flooded")}
	for _, sequence := range arg(s, "tx", []uint64(nil)) {
		v := &wire.Verdict{Sequence: sequence, Cancel: s.line.HasArg("cancel"), Missing: s.line.HasArg("missing"), Refused: s.line.HasArg("refused")}
		switch {
		case v.GetRefused():
			v.Failure = &wire.Failure{Code: arg(s, "refused", ""), Message: "refused", RetryAfterMs: uint32(arg(s, "retry", time.Duration(0)).Milliseconds())}
		case s.line.HasArg("rejected"):
			list.Index, v.Failure = 1, &wire.Failure{Code: string(failure.Rejected), Message: "no credit"}
		case !v.GetMissing():
			list.Index = 1
		}
		list.Verdicts = append(list.Verdicts, v)
	}
	s.m.verdicts(s.now, s.sender(), list)
}

func (s *story) wait() {
	end := s.now.Add(arg(s, "d", time.Duration(0)))
	for !s.wake.IsZero() && !s.wake.After(end) {
		if !s.wake.After(s.now) {
			s.line.Fatalf(s.t, "the machine spins at %v", s.now.Sub(s.m.born))
		}
		s.now = s.wake
		s.advance()
	}
	s.now = end
}

// advance runs the machine, and says what it asked for.
func (s *story) advance() {
	s.wake = s.m.advance(s.now)
	out := s.m.output
	s.m.output = output{}
	for i := 0; i < len(out.messages); {
		first, to := out.messages[i], ""
		for ; i < len(out.messages) && s.text(out.messages[i]) == s.text(first); i++ {
			to += fmt.Sprint(" v", out.messages[i].To[0])
		}
		s.say("%s ->%s", s.text(first), to)
	}
	if out.lookUp {
		s.say("look up")
	}
	for _, r := range out.finished {
		s.say("%s", s.endings[r]())
	}
}

func (s *story) text(m Message) (text string) {
	if p := m.Envelope.GetProbe(); p != nil {
		if !slices.Contains(s.rounds, p.GetSent()) {
			s.rounds = append(s.rounds, p.GetSent())
		}
		s.latest[m.To] = len(s.rounds)
		text = fmt.Sprint("round ", len(s.rounds), " ", strings.ToLower(p.GetNeed().String()))
		if p.GetReading() {
			text += " reading"
		}
	}
	for _, tx := range m.Envelope.GetSubmit().GetTransactions() {
		text += "send " + nameOf(tx.GetSequence(), tx.GetCancel())
	}
	if deadline := m.Envelope.GetSubmit().GetDeadlineMs(); deadline != 0 {
		text += fmt.Sprint(" by tick ", deadline)
	}
	if overdue := m.Envelope.GetCheck().GetTransactions(); len(overdue) > 0 {
		text = fmt.Sprint("check ", len(overdue), " from ", nameOf(overdue[0].GetSequence(), overdue[0].GetCancel()))
	}
	if m.Lane == link.Steady {
		text += " steady"
	}
	return text
}
