package members_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestErasedNamesAreInNoPageOfTheStrand(t *testing.T) {
	n := testkit.NewNetwork(t)
	invite := func() strandline.Invitation {
		return must(n.Root.Invite(n.Ctx, strandline.InviteOptions{Name: "Zenobia"}))
	}
	must(n.Root.Revoke(n.Ctx, invite().ID))
	s := must(n.Open(strandline.Config{}).Node.Join(n.Ctx, invite().Link, strandline.JoinOptions{DeviceName: "Zenobia's phone"}))
	must(s.Rename(n.Ctx, "", "Zenobia Q"))
	must(s.Leave(n.Ctx))
	isNamed := func() bool {
		path := filepath.Join(t.TempDir(), "pages")
		must(n.Root.Backup(n.Ctx, path))
		return bytes.Contains(must(os.ReadFile(path)), []byte("Zenobia"))
	}
	if !isNamed() {
		t.Fatal("the name was not there to begin with")
	}
	if must(n.Root.EraseNames(n.Ctx, "Zenobia Q")); isNamed() {
		t.Error("the name is still there")
	}
}

func TestAConfinedMemberCannotTryNames(t *testing.T) {
	n := testkit.NewNetwork(t)
	must(n.Root.Exec(n.Ctx, "CREATE TABLE seen(n)"))
	n.Is(errOf(n.JoinWithoutCopy("ada", "select:seen").Rename(n.Ctx, "", "founder")), strandline.ErrForbidden)
	must(n.Root.Rename(n.Ctx, "ada", "Ada L"))
}
