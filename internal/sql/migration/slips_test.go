package migration

import "testing"

func TestAMisspeltDirectiveIsRefused(t *testing.T) {
	for line, refused := range map[string]bool{
		"-- strandline: revoke insert:pay from member":             false,
		"--Strandline:revoke insert:pay from member":               false,
		"-- step 2 is for an admin to grant insert:pay":            false,
		"-- strandline revoke insert:pay from member":              true,
		"-- strandline : revoke insert:pay from member":            true,
		"-- Step 2: grant insert:orders by hand":                   false,
		"-- Staff: revoke delete:orders later":                     false,
		"-- standard: grant insert:orders":                         false,
		"-- strand line: grant insert:pay to member":               true,
		"-- strand: grant insert:pay to member":                    true,
		"-- strandline_role: grant insert:pay to member":           true,
		"-- strands: grant insert:pay to member":                   true,
		"-- strndln: grant insert:pay to member":                   true,
		"-- srandline: revoke insert:pay from member":              true,
		"-- Strandlien: grant insert:pay to member":                true,
		"-- strandline migrate: grant insert:pay to member":        true,
		"-- standline: revoke insert:pay from member":              true,
		"--- strandline: grant insert:pay to member":               true,
		"/* strandline: grant insert:pay to member */":             true,
		"CREATE TABLE t(v); -- strandline: grant insert:t to shop": true,
	} {
		if err := checkSlips([]Migration{{SQL: line + "\nSELECT 1"}}); (err != nil) != refused {
			t.Errorf("%s: %v", line, err)
		}
	}
}
