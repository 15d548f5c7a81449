package migration

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
)

func named(names string) (files []File) {
	for name := range strings.FieldsSeq(names) {
		files = append(files, File{name, "SELECT 1"})
	}
	return files
}

func TestMigrationsGoByTheirNumbers(t *testing.T) {
	for _, c := range []struct {
		names   string
		version int64
		last    Place
		want    string
	}{
		{"10_c.sql 2_b.sql 1_a.sql", 1, Place{1, 1}, "[2_b.sql 10_c.sql]"},
		{"0001_b.sql 0000_a.sql", 0, Place{}, "[0000_a.sql 0001_b.sql]"},
		{"V1__a.sql 20270108120000_b.sql", 1, Place{}, "[20270108120000_b.sql]"},
		{"1 2 3", 1, Place{3, 3}, "[2 3]"}, // after a restore
		{"1 2", 3, Place{3, 3}, "[]"},      // an older application
		{"1 2 3", 2, Place{2, 3}, "invalid"},
		{"2 3", 2, Place{2, 2}, "invalid"},
		{"3", 2, Place{2, 2}, "invalid"},
		{"1_a 01_b", 0, Place{}, "invalid"},
		{"schema.sql", 0, Place{}, "invalid"},
		{"", 0, Place{}, "invalid"},
		{"1", -1, Place{}, "invalid"},
	} {
		list, err := Parse(named(c.names))
		if err == nil {
			list, err = Pending(list, c.version, c.last)
		}
		var names []string
		for _, m := range list {
			names = append(names, m.Name)
		}
		if !errors.Is(err, failure.Code(c.want)) && (err != nil || fmt.Sprint(names) != c.want) {
			t.Errorf("%+v gave %v, %v", c, names, err)
		}
	}
}

func TestASignatureBindsTheTextAndItsPlace(t *testing.T) {
	signed, key, err := Sign([]File{{"1.sql", "CREATE TABLE a(\n  b);\n"}}, NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	name, text := signed[0].Name, signed[0].SQL
	for _, c := range []struct {
		files []File
		want  bool
	}{
		{signed, true},
		{[]File{{"001_renamed.sql", "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n") + "\r\n"}}, true},
		{[]File{{name, text + "DROP TABLE a"}}, false},
		{[]File{{name, strings.Replace(text, "\n", "\n-- strandline: grant delete:a to member\n", 1)}}, false},
		{[]File{{"2.sql", text}}, false},
		{append(named("0.sql"), signed...), false},
	} {
		list, err := Parse(c.files)
		if err != nil {
			t.Fatal(err)
		}
		m, err := Decode(list[len(list)-1].Program())
		if err != nil || m.SignedBy(key) != c.want || m.SignedBy(Key{}) {
			t.Errorf("%q: %v, and should count as signed: %v", c.files, err, c.want)
		}
	}
}

func TestADirectiveIsFollowedOrRefused(t *testing.T) {
	for text, want := range map[string]string{
		"-- Requests.\n\n--Strandline: GRANT insert:a, delete:b TO Member;\nSELECT 1": "[{Member delete:b,insert:a }]",
		"-- strandline: revoke insert:a from clerk":                                   "[{clerk  insert:a}]",
		"-- grant admin to whoever asks":                                              "[]",
		"-- strandline: grant admin to member":                                        "invalid",
		"-- strandline: grant insert:a,invite to member":                              "invalid",
		"-- strandline: grant insert:a":                                               "invalid",
		"SELECT '\n-- strandline: grant insert:a to member\n'":                        "invalid",
	} {
		if grants, err := grantsIn(text); !errors.Is(err, failure.Code(want)) && (err != nil || fmt.Sprint(grants) != want) {
			t.Errorf("%q gave %v, %v", text, grants, err)
		}
	}
}

func FuzzMigration(f *testing.F) {
	f.Add("1.sql", "-- strandline: grant insert:a to member\nBEGIN; CREATE TABLE a(b); COMMIT")
	secret := NewSecret()
	f.Fuzz(func(t *testing.T, name, text string) {
		if m, err := Decode(append(header[:2:2], text...)); err == nil {
			_, _, _ = m.Compile() // it must not panic
		}
		signed, key, err := Sign([]File{{name, text}}, secret)
		if err != nil || len(signed[0].SQL) > MaxBytes {
			return
		}
		if list, err := Parse(signed); err != nil || !list[0].SignedBy(key) {
			t.Errorf("%q does not count as signed: %v", signed, err)
		}
	})
}
