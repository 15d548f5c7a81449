package consensus

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// pass lets time go by, while the members' nodes hear one another in other strands. So does a node whose group is closed.
func (c *trio) pass(d time.Duration, each func(), talking ...*member) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(grid) {
		for _, from := range talking {
			for _, to := range c.members {
				to.hear(from.device)
			}
		}
		each()
	}
}

func (c *trio) leader() *member {
	if i := slices.IndexFunc(c.members, func(m *member) bool { return m.group.Status().Leading }); i >= 0 {
		return c.members[i]
	}
	return nil
}

func (c *trio) wakeAll() {
	for _, m := range c.members {
		m.group.Wake()
	}
}

func TestLongQueuesCostNoElectionAndFewMessages(t *testing.T) {
	for queue, most := range map[time.Duration]int64{100 * time.Millisecond: 6, 400 * time.Millisecond: 30, 900 * time.Millisecond: 60} {
		runTrio(t, func(t *testing.T, c *trio) {
			leader, nothing := c.members[0], func() {}
			c.pass(3*time.Second, nothing, c.members...)
			tenure := leader.tenure()
			c.sent.Store(0)
			c.queue.Store(int64(queue))
			index, err := leader.group.Propose(tenure, []byte("x"))
			if err != nil {
				t.Fatal(err)
			}
			c.pass(2*queue, c.wakeAll, c.members...) // as the probes of a device that waits do
			c.pass(20*time.Second, nothing, c.members...)
			for i, m := range c.members {
				if status := m.group.Status(); status.Term != tenure.Term || status.Awake || m.State().GetLastIndex() != index {
					t.Errorf("with queues of %v, member %d ends as %+v", queue, i, status)
				}
			}
			if c.leader() != leader || leader.tenure() != tenure || c.sent.Load() > most {
				t.Errorf("with queues of %v, one entry took %d messages, and the tenure became %v", queue, c.sent.Load(), leader.tenure())
			}
		})
	}
}

func TestABusyLeaderOutlastsASuddenQueue(t *testing.T) {
	runTrio(t, func(t *testing.T, c *trio) {
		leader := c.members[0]
		tenure := leader.tenure()
		propose := func() {
			if _, err := leader.group.Propose(tenure, []byte("x")); err != nil {
				t.Fatal(err)
			}
		}
		c.pass(3*time.Second, propose, c.members...)
		c.queue.Store(int64(700 * time.Millisecond))
		c.pass(5*time.Second, propose, c.members...)
	})
}

func TestALeaderIsReplacedWhetherOrNotItsNodeTalksOn(t *testing.T) {
	for talks, within := range map[int]time.Duration{0: 4 * time.Second, 1: 9 * time.Second} {
		runTrio(t, func(t *testing.T, c *trio) {
			c.members[0].group.Close()
			c.pass(within, c.wakeAll, c.members[1-talks:]...)
			if c.leader() == nil {
				t.Errorf("nobody leads after %v", within)
			}
		})
	}
}

func TestAFormerLeaderSaysSoWhenAsked(t *testing.T) {
	runTrio(t, func(t *testing.T, c *trio) {
		former, follower := c.members[0], c.members[1]
		c.pass(3*time.Second, func() {}, c.members...)
		former.group.do(func() { former.group.follow(former.group.term, none) }) // as after a restart
		follower.group.Wake()
		if c.pass(time.Second+4*grid, func() {}, c.members...); follower.group.Status().Leader == former.device {
			t.Error("the follower still believes in it")
		}
	})
}

func TestALostAcknowledgementIsRepeated(t *testing.T) {
	runTrio(t, func(t *testing.T, c *trio) {
		leader := c.members[0]
		c.pass(3*time.Second, func() {}, c.members...)
		c.lose.Store(int32(raftpb.MsgAppResp))
		index, err := leader.group.Propose(leader.tenure(), []byte("x"))
		c.pass(time.Second/2, func() {}, c.members...)
		c.lose.Store(0)
		c.pass(time.Second, func() {}, c.members...)
		leader.group.do(func() {
			if err != nil || leader.group.commit != index {
				t.Errorf("entry %d is not committed: %v", index, err)
			}
		})
	})
}

func TestAVoterInALaterTermKeepsTellingTheLeader(t *testing.T) {
	runTrio(t, func(t *testing.T, c *trio) {
		leader, ahead := c.members[0], c.members[2]
		term := leader.tenure().Term
		c.lose.Store(int32(raftpb.MsgAppResp))
		ahead.group.do(func() { // as after an election of its own that nobody heard of
			ahead.group.follow(term+1, none)
		})
		propose := func() { _, _ = leader.group.Propose(leader.tenure(), []byte("x")) } // it fails once the leader has heard
		c.pass(300*time.Millisecond, propose)
		c.lose.Store(0)
		if c.pass(300*time.Millisecond, propose); leader.group.Status().Term == term {
			t.Error("the leader never hears of the later term")
		}
	})
}

// A leader that sends but hears nothing pings at such gaps that it is judged dead in each, and then heard again.
func TestALeaderThatIsHeardOnlyNowAndThenHoldsNoElectionUp(t *testing.T) {
	for gap := 4 * beat; gap <= 7*beat; gap += 2 * grid {
		runTrio(t, func(t *testing.T, c *trio) {
			deaf := c.members[0]
			deaf.group.Close()
			c.queue.Store(int64(beat / 2))
			for end := time.Now().Add(12 * time.Second); time.Now().Before(end); {
				for _, follower := range c.members[1:] {
					c.pass(gap/2, c.wakeAll, c.members[1:]...)
					follower.hear(deaf.device)
				}
			}
			if c.leader() == nil {
				t.Errorf("with gaps of %v, nobody leads", gap)
			}
		})
	}
}

// A hung disk can also block the strand's inbox. The leader then hears no heir, while its heartbeats keep its followers.
func TestALeaderWithAHungDiskThatHearsNoHeirStepsDown(t *testing.T) {
	runTrio(t, func(t *testing.T, c *trio) {
		leader := c.members[0]
		leader.hung.Store(true)
		leader.blocked.Store(true)
		if _, err := leader.group.Propose(leader.tenure(), []byte("x")); err != nil {
			t.Fatal(err)
		}
		c.pass(hungAfter+4*overdue, c.wakeAll, c.members...)
		if now := c.leader(); now == nil || now == leader {
			t.Error("nobody has taken over")
		}
	})
}
