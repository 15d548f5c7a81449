package roster

import (
	"reflect"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/sql/caps"
)

func TestPackingKeepsEveryField(t *testing.T) {
	m := Member{"m", "Ada", caps.MustParse("write"), "treasurer", true}
	d := Device{ids.Device{1}, "m", "phone", true, 1 << 63, true, true, true, 2, "founder", time.Unix(3, 0).UTC(), "alias", []byte{4}, []byte{5}, 6, 7, 8}
	other := Device{ID: ids.Device{2}, Host: true, Joined: d.Joined}
	r := &Roster{
		Name: "market", Members: map[string]Member{m.ID: m, "n": {ID: "n"}, "o": {ID: "o", Caps: m.Caps}},
		Devices: map[ids.Device]Device{d.ID: d, other.ID: other},
	}
	if packed := r.Pack(); !reflect.DeepEqual(packed.Unpack(), r) {
		t.Errorf("%+v came back as %+v", r, packed.Unpack())
	}
}
