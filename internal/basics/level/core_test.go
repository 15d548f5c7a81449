package level_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/noisekey"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/session"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/catchup/catchuppb"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// These tests pin the frozen core that docs/formats/levels.md describes. A change that fails one cuts off every device that has yet to be upgraded.

const pinsFile = "testdata/core.txt"

var addPins = flag.Bool("pin", false, "add the core's new fields to "+pinsFile)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func key(seed byte) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, 32)) }

func TestTheCoreOnlyGrows(t *testing.T) {
	pins := strings.Split(strings.TrimSpace(string(must(os.ReadFile(pinsFile)))), "\n")
	present := slices.Concat(fields(), columns(t), encodings())
	if *addPins {
		pins = slices.Compact(slices.Sorted(slices.Values(append(pins, present...))))
		must(0, os.WriteFile(pinsFile, []byte(strings.TrimSpace(strings.Join(pins, "\n"))+"\n"), 0o644))
	}
	for _, pin := range pins {
		if !slices.Contains(present, pin) {
			t.Errorf("the frozen core no longer has: %s", pin)
		}
	}
}

// fields describes those of the core's messages, and of all that they contain.
func fields() (lines []string) {
	seen := map[protoreflect.Name]bool{"Step": true} // which is outside the core
	var describe func(protoreflect.MessageDescriptor)
	describe = func(m protoreflect.MessageDescriptor) {
		name := protoreflect.Name(strings.TrimPrefix(string(m.FullName()), "strandline.wire."))
		if seen[name] {
			return
		}
		seen[name] = true
		for i := range m.Fields().Len() {
			f := m.Fields().Get(i)
			lines = append(lines, fmt.Sprintf("field %s.%s = %d, %s %s", name, f.Name(), f.Number(), f.Cardinality(), f.Kind()))
			if f.Message() != nil {
				describe(f.Message())
			}
			for j := 0; f.Enum() != nil && j < f.Enum().Values().Len(); j++ {
				value := f.Enum().Values().Get(j)
				lines = append(lines, fmt.Sprintf("value %s.%s %s = %d", name, f.Name(), value.Name(), value.Number()))
			}
		}
	}
	for _, m := range []proto.Message{
		&wire.Envelope{}, &wire.Batch{}, &wire.Run{}, &wire.Results{}, &wire.Config{}, &wire.SeatChange{}, &wire.Attendance{}, &wire.Whereabouts{},
		&raftpb.Message{}, &raftpb.ConfChange{}, &catchuppb.Request{}, &catchuppb.Reply{}, &rosterpb.Settings{},
	} {
		describe(m.ProtoReflect().Descriptor())
	}
	return lines
}

// columns describes those of the roster's tables, and the keys of its outline.
func columns(t *testing.T) (lines []string) {
	writer := must(engine.NewPool(t.TempDir()).NewWriter(pages.Empty{}))
	defer writer.Close()
	must(0, writer.System(func(s programs.System) error {
		must(0, roster.Genesis(s, roster.Founding{Name: "s", Device: ids.DeviceOf(key(1)), Seat: 1}))
		for _, table := range must(s.Query(`SELECT name FROM sqlite_schema WHERE type = 'table'`)) {
			for _, column := range must(s.Query(`SELECT name, type FROM pragma_table_info(?)`, table[0])) {
				lines = append(lines, fmt.Sprintf("column %s.%s %s", table[0], column[0], column[1]))
			}
		}
		var outline any
		must(0, json.Unmarshal(must(must(roster.Load(s)).Outline(ids.DeviceOf(key(1)), true)), &outline))
		lines = append(lines, keys("outline", outline)...)
		return nil
	}))
	return lines
}

// keys describes a JSON value.
func keys(path string, value any) (lines []string) {
	switch v := value.(type) {
	case map[string]any:
		for name, member := range v {
			lines = append(lines, keys(path+"."+name, member)...)
		}
	case []any:
		for _, element := range v {
			lines = append(lines, keys(path, element)...)
		}
	default:
		lines = append(lines, fmt.Sprintf("key %s %T", path, v))
	}
	return lines
}

// encodings gives the bytes of what is always encoded alike.
func encodings() []string {
	payment := programs.Statement{SQL: "SELECT ?, ?, ?, ?, ?, :n", Args: []any{nil, -3, 1.5, "é", []byte{7}}, Named: map[string]any{"n": 1}}
	voters := council.Renumbered(&wire.Council{Epoch: 1, Salt: 2, Origin: 3}, 4, ids.DeviceOf(key(1)))
	return []string{
		fmt.Sprintf("bytes of a one-shot program %x", must(programs.OneShot([]programs.Statement{payment, payment}, programs.OneShotOptions{ForeignKeysOff: true}))),
		fmt.Sprintf("bytes of a request for a seat %x", roster.TakeSeat(5, []byte{6})),
		fmt.Sprintf("bytes of a council's signature %x", council.Sign(key(1), ids.Strand{9}, voters).GetSignature()),
		fmt.Sprintf("bytes of a message %x", wire.Marshal(&wire.Envelope{Strand: []byte{9}})),
		fmt.Sprintf("bytes of the answer to another version %x", session.OtherVersion(1)),
	}
}

// What follows may be encoded in many ways, so it is only read.

const (
	storedCall    = "04000000010301b1868fc3fcc0f83a0a94e588a3814c1ad96783796ecba478609d33e02f0b5f52e8964fe061795f6efa07344ac489dca1480df5eff77eb9cd6d2c90b60747d8ab7b90c348b7f63f808b448314a95cf4853415b62ea1019650091a2caf443cf6401dc451e5798c7800e5c6618ad29744c0b6331c53e8befd4ba8006e35e2169986ed069528f099f3c0dfa121879f2f92"
	storedEntry   = "3d0111be36c346fa8873151801222f022a00000028b52ffd608804050100440102020000bc056120726f772c20906a670101fc0202042dbc86094c96ca17"
	storedResults = "0101016e03494e5401010e00020401"
)

func TestACallOfTheFirstLevelIsAnswered(t *testing.T) {
	h := must(session.Answer(noisekey.New(key(2)), ids.DeviceOf(key(1)), must(hex.DecodeString(storedCall)), session.Greeting{}, 0))
	if want := (session.Greeting{Index: 1, Run: 2, Stamp: 3, Token: session.Token{4}, Flags: session.Storage, Level: level.First}); h.Peer != want {
		t.Errorf("its greeting is %+v", h.Peer)
	}
	arrival := session.Arrival{Limits: session.Limits{Message: 100, Window: 1}}
	session.New(1, time.Second).Accept(h, &arrival)
	if !reflect.DeepEqual(arrival.Messages, []link.Message{{Lane: link.Early, Data: []byte("probe")}}) {
		t.Errorf("it carries %+v", arrival.Messages)
	}
}

func TestAnEntryOfTheFirstLevelIsApplied(t *testing.T) {
	batch := must(wire.BatchOf(must(hex.DecodeString(storedEntry))))
	changes, after, err := pages.Decode(pages.Empty{}, pages.Checksum(batch.GetBefore()), batch.GetDelta())
	if err != nil || uint64(after) != batch.GetAfter() || !bytes.HasPrefix(changes.Pages[1][:], bytes.Repeat([]byte("a row, "), 100)) {
		t.Errorf("it gives %d pages with the checksum %x, %v", changes.Count, after, err)
	}
}

func TestResultsOfTheFirstLevelAreRead(t *testing.T) {
	results := must(programs.DecodeResults(must(hex.DecodeString(storedResults))))
	if len(results) != 1 || !reflect.DeepEqual(results[0].Rows, [][]any{{int64(7)}}) {
		t.Errorf("they are %+v", results)
	}
}
