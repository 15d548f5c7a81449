package pool

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
)

func TestADeadHostFailsThoughAnotherIsSlowNowAndThen(t *testing.T) {
	m := newModel(4, 0, 0)
	for round := range int(2 * m.ReplaceAfter / m.ReportEvery()) {
		m.now = m.now.Add(m.ReportEvery())
		for i := 1; i < len(m.Hosts); i++ {
			load := Load{Capacity: 1}
			if i == 1 && round%8 == 0 {
				load.Lag = time.Second
			}
			m.Report(&m.Hosts[i], load, m.now)
		}
	}
	if !m.Hosts[0].Failed || m.Hosts[1].Failed {
		t.Errorf("the dead host is %s, and the other %s", m.State(&m.Hosts[0]), m.State(&m.Hosts[1]))
	}
}

func TestThePoolsOwnVotersSpreadOverSitesAndThenStay(t *testing.T) {
	for sites, most := range map[string]int{"aaabbcd": 2, "aabc": 1, "aaaaabcde": 1, "aaaaaa": 5} {
		m := newModel(0, 0, 0)
		var storing, voting []ids.Device
		among := func(list *[]ids.Device) func(ids.Device) bool {
			return func(d ids.Device) bool { return slices.Contains(*list, d) }
		}
		for i, site := range strings.Split(sites, "") {
			m.addHost(0)
			m.Hosts[i].Site = site
			for report := range 30 {
				add, drop := m.OwnVoters(among(&storing), among(&voting), 0)
				if report > 20 && (len(add) > 0 || !drop.IsZero()) {
					t.Fatalf("%s: the voters never settle", sites)
				}
				storing = slices.DeleteFunc(append(storing, add...), func(d ids.Device) bool { return d == drop })
				if report%3 == 2 { // a vote takes a few reports to follow
					voting = slices.Clone(storing)
				}
			}
		}
		if got := m.count(func(h *Host) bool { return h.Site == "a" && slices.Contains(voting, h.Device) }); got > most {
			t.Errorf("%s: the first site has %d voters", sites, got)
		}
	}
}
