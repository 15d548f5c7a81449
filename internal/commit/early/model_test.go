package early_test

import (
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"
)

// This is the argument in doc.go as a model, of which every state is visited. Three servers elect leaders for up to three terms,
// and one write asks for an early verdict. Any append may arrive at any later time, or in part, or never, and any server may
// crash and lose what it has not synced. Terms and votes are synced at once, since only Raft itself depends on those.

const servers, terms, longestLog = 3, 3, 5

// set has a bit for each server.
type set uint8

const everyone set = 1<<servers - 1

func (s set) has(server int) bool { return s&(1<<server) != 0 }
func (s set) isMajorityOf(voters set) bool {
	return 2*bits.OnesCount8(uint8(s&voters)) > bits.OnesCount8(uint8(voters))
}

// entry changes the voters, unless those are 0.
type entry struct {
	term   int8
	voters set
}

type position struct{ term, index int8 }

func (p position) before(q position) bool {
	return p.term < q.term || p.term == q.term && p.index < q.index
}

// log counts its entries from 1. Those beyond its length are zero.
type log struct {
	entries [1 + longestLog]entry
	length  int8
}

func (l log) end() position       { return position{l.entries[l.length].term, l.length} }
func (l log) has(p position) bool { return l.entries[p.index].term == p.term }

func (l log) upTo(index int8) log {
	clear(l.entries[index+1:])
	l.length = index
	return l
}

func (l log) votersAt(index int8) set {
	for l.entries[index].voters == 0 {
		index--
	}
	return l.entries[index].voters
}

type server struct {
	term, commit int8
	leads        bool
	log, disk    log
	// promise is the acknowledgement that waits for the next sync.
	promise position
	floor   position
}

func (s server) voters() set { return s.log.votersAt(s.commit) }

// serves reports whether it leads, and has applied an entry of its own term.
func (s server) serves() bool { return s.leads && s.log.entries[s.commit].term == s.term }

type state struct {
	servers [servers]server
	// sent is the log of each term's leader, and acknowledged how much of it each server has acknowledged.
	sent         [1 + terms]log
	leader       [1 + terms]int8
	acknowledged [1 + terms][servers]int8
	// write is zero until it has been proposed. Of the servers asked, those in told have sent the device their word.
	write       position
	asked, told set
	changes     int8
	// cloned has any server whose seat a clone has claimed, when the highest term was clonedIn.
	cloned   set
	clonedIn int8
}

// world says what may happen, and which rule is broken, if any.
type world struct {
	voters  set
	terms   int8
	changes int8
	clones  bool
	flaw    string
}

// tell has a server that has acknowledged a log send its word, if it may.
func (w world) tell(s *state, i int, acknowledged position) {
	inTerm := acknowledged.term == s.write.term || w.flaw == "a later term's acknowledgement counts" && s.servers[i].log.has(s.write)
	if s.asked.has(i) && inTerm && acknowledged.index >= s.write.index {
		s.told |= 1 << i
	}
}

func (s *state) propose(i int, voters set) {
	l := &s.servers[i]
	l.log.length++
	l.log.entries[l.log.length] = entry{l.term, voters}
	s.sent[l.term], l.promise = l.log, l.log.end()
}

// wouldElect reports whether some servers' votes would make a leader of a candidate, in a term that is new to them.
func (s *state) wouldElect(candidate int, votes set) bool {
	c := s.servers[candidate]
	for i, voter := range s.servers {
		if votes.has(i) && (c.log.end().before(voter.log.end()) || c.log.end().before(voter.floor)) {
			return false
		}
	}
	return (votes & c.voters()).has(candidate) && votes.isMajorityOf(c.voters())
}

// step is one thing that can happen. It changes a copy of the state.
type step func(what string, server int, change func(s *state, it *server))

func (w world) anyServersSteps(s *state, i int, do step) {
	do("syncs", i, func(s *state, it *server) {
		acknowledged := &s.acknowledged[it.promise.term][i]
		*acknowledged = max(*acknowledged, it.promise.index)
		w.tell(s, i, it.promise)
		it.disk, it.promise = it.log, position{}
	})
	do("crashes", i, func(_ *state, it *server) {
		for it.disk.entries[it.commit] != it.log.entries[it.commit] {
			it.commit--
		}
		it.log, it.leads, it.promise = it.disk, false, position{}
	})
	for term := s.servers[i].term; term <= terms; term++ {
		ousted := s.cloned.has(int(s.leader[term])) && term <= s.clonedIn
		for index := int8(1); index <= s.sent[term].length && int(s.leader[term]) != i && !ousted; index++ {
			do("appends", i, func(s *state, it *server) { w.append(s, i, it, position{term, index}) })
		}
	}
	for votes := range everyone + 1 {
		if w.terms > 1 && s.sent[w.terms].length == 0 && s.wouldElect(i, votes) {
			do("is elected", i, func(s *state, _ *server) { s.elect(i, votes) })
		}
	}
	if w.clones && s.cloned == 0 {
		do("is cloned", i, func(s *state, it *server) { w.clone(s, i, it) })
	}
}

func (w world) append(s *state, i int, it *server, upTo position) {
	if sent := s.sent[upTo.term].upTo(upTo.index); !it.log.has(sent.end()) {
		it.log = sent
	}
	if it.promise.before(upTo) {
		it.promise = upTo
	}
	it.term, it.leads = upTo.term, false
	if leader := s.servers[s.leader[upTo.term]]; leader.term == upTo.term && w.changes > 0 { // only its voters depend on this
		it.commit = max(it.commit, min(leader.commit, upTo.index))
	}
	if w.flaw == "a follower speaks before it syncs" {
		w.tell(s, i, upTo)
	}
}

func (s *state) elect(i int, votes set) {
	term := int8(2)
	for s.sent[term].length > 0 {
		term++
	}
	for j := range s.servers {
		if voter := &s.servers[j]; votes.has(j) {
			voter.term, voter.leads, voter.disk = term, j == i, voter.log
		}
	}
	s.leader[term] = int8(i)
	s.propose(i, 0)
}

// clone gives a seat to a copy of its disk from the very start, which calls the roll. The original still speaks to the
// device of any write that was proposed by then, in a term that it has not left.
func (w world) clone(s *state, i int, it *server) {
	if it.term <= s.write.term {
		w.tell(s, i, s.write)
	}
	w.tell(s, i, it.promise)
	*it = server{log: it.log.upTo(0)}
	for j := range s.servers {
		other := &s.servers[j]
		other.disk, it.term = other.log, max(it.term, other.term)
		if it.floor.before(other.log.end()) {
			it.floor = other.log.end()
		}
	}
	s.cloned, s.clonedIn = 1<<i, it.term
}

func (w world) leadersSteps(s *state, i int, do step) {
	l := s.servers[i]
	for index := l.commit + 1; index <= l.log.length; index++ {
		var have set
		for j, acknowledged := range s.acknowledged[l.term] {
			if acknowledged >= index {
				have |= 1 << j
			}
		}
		if have.isMajorityOf(l.voters()) && l.log.entries[index].term == l.term {
			do("commits", i, func(_ *state, it *server) { it.commit = index })
		}
	}
	if !l.serves() || l.voters() != l.log.votersAt(l.log.length) {
		return
	}
	for j := range servers {
		if j != i && s.changes < w.changes {
			do("changes a voter", i, func(s *state, _ *server) { s.changes++; s.propose(i, l.voters()^1<<j) })
		}
	}
	for asked := range everyone + 1 {
		enough := asked.isMajorityOf(l.voters()) || w.flaw == "a minority is asked" || w.flaw == "a seat that doesn't vote counts" && asked.isMajorityOf(everyone)
		if s.asked == 0 && asked.has(i) && enough && asked != everyone {
			do("proposes the write", i, func(s *state, it *server) { w.proposeWrite(s, i, it, asked) })
		}
	}
}

func (w world) proposeWrite(s *state, i int, leader *server, asked set) {
	s.propose(i, 0)
	s.write, s.asked = leader.log.end(), asked
	switch w.flaw {
	case "the leader speaks before it syncs":
		s.told = 1 << i
	case "an ousted original may be asked":
		s.told = s.cloned & asked &^ (1 << i)
	}
}

// violation returns the promise that a state breaks, if any.
func (w world) violation(s *state) string {
	if s.asked == 0 || s.told != s.asked {
		return ""
	}
	for i, it := range s.servers {
		var confirming set
		for j, other := range s.servers {
			if other.term <= it.term {
				confirming |= 1 << j
			}
		}
		readIndex := it.commit
		if it.term == s.write.term && w.flaw != "a read goes by the commit index" {
			readIndex = max(readIndex, s.write.index)
		}
		switch holds := it.log.has(s.write); {
		case !holds && (it.commit >= s.write.index || it.leads && it.term > s.write.term):
			return "the write is lost"
		case it.serves() && confirming.isMajorityOf(it.voters()) && readIndex < s.write.index:
			return "a fresh read misses the write"
		}
		for votes := range everyone + 1 {
			if !it.log.has(s.write) && s.wouldElect(i, votes) {
				return "a leader could be elected without the write"
			}
		}
	}
	return ""
}

// explore returns the number of states, and the shortest way to a violation if there is one.
func (w world) explore() (states int, violation string) {
	var start state
	first := log{entries: [1 + longestLog]entry{{1, w.voters}}}
	for i := range start.servers {
		start.servers[i] = server{term: 1, leads: i == 0, log: first, disk: first}
	}
	type visit struct {
		state
		from, server int
		what         string
	}
	visits, seen := []visit{{state: start}}, map[state]bool{start: true}
	var next state
	for at := 0; at < len(visits); at++ {
		s := visits[at].state
		if violation := w.violation(&s); violation != "" {
			way := []string{violation}
			for ; at > 0; at = visits[at].from {
				way = append(way, fmt.Sprint(visits[at].server, " ", visits[at].what))
			}
			slices.Reverse(way)
			return len(visits), strings.Join(way, ", ")
		}
		do := func(what string, i int, change func(*state, *server)) {
			next = s
			if change(&next, &next.servers[i]); next != s && !seen[next.tidied()] {
				seen[next], visits = true, append(visits, visit{next, at, i, what})
			}
		}
		for i, it := range s.servers {
			if w.anyServersSteps(&s, i, do); it.leads {
				w.leadersSteps(&s, i, do)
			}
		}
	}
	return len(visits), ""
}

// tidied drops the acknowledgements that no leader is left to count.
func (s *state) tidied() state {
	for term := range s.acknowledged {
		if l := s.servers[s.leader[term]]; !l.leads || int(l.term) != term {
			s.acknowledged[term] = [servers]int8{}
		}
	}
	return *s
}

var whole = flag.Bool("whole", false, "visit the larger worlds too, which takes half a minute and some gigabytes")

func TestTheModelKeepsEveryPromise(t *testing.T) {
	worlds := map[string]world{
		"two terms":             {terms: 2, voters: everyone},
		"a clone":               {terms: 1, voters: everyone, clones: true},
		"two changes of voters": {terms: 1, voters: everyone, changes: 2},
	}
	if *whole {
		worlds["three terms"] = world{terms: 3, voters: everyone}
		worlds["two terms and a clone"] = world{terms: 2, voters: everyone, clones: true}
		worlds["two terms, and a third voter joins"] = world{terms: 2, voters: 0b011, changes: 1}
		worlds["two terms, and one of three leaves"] = world{terms: 2, voters: everyone, changes: 1}
	}
	for name, w := range worlds {
		t.Run(name, func(t *testing.T) {
			states, violation := w.explore()
			if t.Log(states, "states"); violation != "" {
				t.Error(violation)
			}
		})
	}
}

func TestTheModelNeedsEveryRule(t *testing.T) {
	for _, w := range []world{
		{flaw: "a follower speaks before it syncs", terms: 2, voters: everyone},
		{flaw: "the leader speaks before it syncs", terms: 2, voters: everyone},
		{flaw: "a later term's acknowledgement counts", terms: 3, voters: everyone},
		{flaw: "a minority is asked", terms: 2, voters: everyone},
		{flaw: "a read goes by the commit index", terms: 2, voters: everyone},
		{flaw: "a seat that doesn't vote counts", terms: 2, voters: 0b011, changes: 1},
		{flaw: "an ousted original may be asked", terms: 2, voters: everyone, clones: true},
	} {
		t.Run(w.flaw, func(t *testing.T) {
			_, violation := w.explore()
			if t.Log(violation); violation == "" {
				t.Error("nothing went wrong")
			}
		})
	}
}
