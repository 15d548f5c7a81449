package role_test

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/state/role"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

const disk, seat = 7, 42

var self = ids.Device{1}

// follower is a sound member without storage, from which each case departs.
func follower() role.Facts {
	voters := council.New(0, 3, ids.Device{2})
	return role.Facts{
		Self: self, Disk: disk, Voters: voters, Membership: &wire.Membership{JoinedAt: 5, VerifiedDisk: disk},
		Replica: &replica.State{
			Config: &wire.Config{Councils: []*wire.Council{voters}}, Roster: &roster.Roster{Devices: roster.DevicesFrom(roster.Device{ID: self})},
		},
	}
}

type change = func(*role.Facts)

func granted(f *role.Facts) { f.Replica.Roster.Devices.Put(roster.Device{ID: self, Storage: true}) }
func chosen(f *role.Facts)  { f.Membership.Seat, f.Membership.SeatDisk = seat, disk }
func announced(f *role.Facts) {
	f.Replica.Roster.Devices.Put(roster.Device{ID: self, Storage: true, Seat: seat})
}
func seated(f *role.Facts)    { f.Replica.Config.Seats = []*wire.Seat{{Id: seat}} }
func voter(f *role.Facts)     { chosen(f); announced(f); seated(f) }
func demoted(f *role.Facts)   { f.Replica.Roster.Devices.Put(roster.Device{ID: self}) }
func empty(f *role.Facts)     { f.Replica = new(replica.State) }
func invited(f *role.Facts)   { f.Membership.JoinedAt = 0 }
func noCopy(f *role.Facts)    { f.Membership.NoCopy = true }
func outlined(f *role.Facts)  { f.Outlined = true }
func removed(f *role.Facts)   { f.Membership.Removed = true }
func damaged(f *role.Facts)   { f.Replica.Damaged = true }
func diverged(f *role.Facts)  { f.Replica.Diverged = true }
func behind(f *role.Facts)    { f.TooFarBehind = true }
func restored(f *role.Facts)  { f.Disk++ }
func verified(f *role.Facts)  { f.Membership.VerifiedDisk = f.Disk }
func reelected(f *role.Facts) { f.Voters = council.New(0, 9, ids.Device{3}) }

// leftAt has it among the replica's voters, and give the strand up before, when those had a number.
func leftAt(number uint64) change {
	return func(f *role.Facts) {
		f.Replica.Config.Councils, f.Membership.Outlived = []*wire.Council{council.New(0, 3, self)}, []*wire.Council{council.New(0, number)}
	}
}

func recoveredAs(salt uint64) change {
	return func(f *role.Facts) { f.Voters = &wire.Council{Epoch: 1, Salt: salt} }
}
func copied(f *role.Facts) { f.Replica.Config.Councils = []*wire.Council{f.Voters} }

func TestTransitions(t *testing.T) {
	for name, c := range map[string]struct {
		changes []change
		role    role.Role
		task    role.Task
	}{
		"holds a link":                        {[]change{empty, invited}, role.Joining, role.Redeem},
		"holds a link that was refused":       {[]change{empty, invited, removed}, role.Removed, role.None},
		"has just joined with no copy":        {[]change{empty, noCopy}, role.Remote, role.Outline},
		"is dropping its copy":                {[]change{noCopy, outlined}, role.Remote, role.None},
		"is fetching a copy after all":        {[]change{empty, outlined}, role.Copying, role.Copy},
		"has just joined":                     {[]change{empty}, role.Copying, role.Copy},
		"has returned to its seat":            {[]change{voter, leftAt(3)}, role.Voting, role.None},
		"is given voters that have ended":     {[]change{voter, leftAt(4)}, role.Following, role.None},
		"is up to date":                       {nil, role.Following, role.None},
		"knows newer voters than its replica": {[]change{reelected}, role.Following, role.None},
		"is too far behind for the feed":      {[]change{behind}, role.Copying, role.Copy},
		"is damaged":                          {[]change{damaged}, role.Copying, role.Copy},
		"has diverged":                        {[]change{diverged}, role.Copying, role.Copy},
		"believes a recovery":                 {[]change{recoveredAs(1)}, role.Copying, role.Copy},
		"has copied a recovery":               {[]change{recoveredAs(1), copied}, role.Following, role.None},
		"believes another of the same epoch":  {[]change{recoveredAs(1), copied, recoveredAs(2)}, role.Copying, role.Copy},
		"was restored":                        {[]change{restored}, role.Following, role.Verify},
		"was removed while damaged":           {[]change{damaged, removed}, role.Removed, role.None},
		"was granted storage":                 {[]change{granted}, role.Following, role.TakeSeat},
		"was granted storage, and restored":   {[]change{granted, restored}, role.Following, role.Verify},
		"has chosen a seat":                   {[]change{granted, chosen}, role.Following, role.TakeSeat},
		"has announced its seat":              {[]change{chosen, announced}, role.Following, role.None},
		"is in the group":                     {[]change{voter}, role.Voting, role.None},
		"has lost storage, but not its seat":  {[]change{voter, demoted}, role.Voting, role.None},
		"votes, and is too far behind":        {[]change{voter, behind}, role.Copying, role.Copy},
		"votes, and believes a recovery":      {[]change{voter, recoveredAs(1)}, role.Copying, role.Copy},
		"voted before it was restored":        {[]change{voter, restored}, role.Following, role.Verify},
		"was restored, and has caught up":     {[]change{voter, restored, verified}, role.Following, role.TakeSeat},
		"voted until it was removed":          {[]change{voter, removed}, role.Removed, role.None},
	} {
		facts := follower()
		for _, change := range c.changes {
			change(&facts)
		}
		if got, task := role.Next(facts); got != c.role || task != c.task {
			t.Errorf("a device that %s is %v with task %d, want %v with %d", name, got, task, c.role, c.task)
		}
	}
}
