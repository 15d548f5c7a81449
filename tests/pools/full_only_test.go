package pools_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline"
)

func TestAStrandWhoseOnlyVoterIsFullDoesNotPassForWorking(t *testing.T) {
	inPool(t, nil, func(w *world) {
		ctx, server, isFull := w.Context(), w.newMachine(nil), new(atomic.Bool)
		server.stop()
		server.config.FS = cramped{server.config.FS, isFull}
		server.start()
		link := must(must(server.Create(ctx, "club", strandline.CreateOptions{})).Invite(ctx, strandline.InviteOptions{Can: "admin"})).Link
		admin := must(w.newMachine(nil).Join(ctx, link, strandline.JoinOptions{}))
		must(admin.Exec(ctx, "CREATE TABLE t(n)"))
		isFull.Store(true)
		time.Sleep(time.Minute)
		w.is(errOf(admin.Exec(ctx, "INSERT INTO t VALUES (1)")), strandline.ErrDiskFull)
		if worst := admin.Doctor(ctx)[0]; worst.Severity != strandline.Problem {
			w.Error("the doctor finds", worst)
		}
		w.is(errOf(admin.Recover(ctx)), strandline.ErrInvalid) // until the admin says that it is lost
		must(admin.Recover(ctx, server.id))
		must(admin.Exec(ctx, "INSERT INTO t VALUES (1)"))
	})
}
