package api_test

import (
	"encoding/base64"
	"net/http"
	"regexp"
	"strings"
	"testing"
)

func TestTheOutboxListsNoPhotoAndGivesItByID(t *testing.T) {
	d, outbox := startBank(t), "/v1/strands/bank/outbox"
	for size, omitted := range map[int]string{5_000: `{"omitted":5000}`, 300_000: `{"omitted":300000}`} { // in its entry, and in parts
		photo := `{"base64":"` + base64.StdEncoding.EncodeToString([]byte(strings.Repeat("p", size))) + `"}`
		write := func(arg string) string {
			return `{"sql":"UPDATE account SET balance = balance WHERE ? = ?","args":["caption",` + arg + `]}`
		}
		id := regexp.MustCompile(`"id":"(.*?)"`).FindStringSubmatch(d.raw(t, "POST", outbox, write(photo)).body)[1]
		for range 2 {
			d.raw(t, "GET", outbox, "").want(t, http.StatusOK, write(omitted))
		}
		d.raw(t, "GET", outbox+"/"+id, "").want(t, http.StatusOK, write(photo))
		d.raw(t, "GET", outbox+"/"+id+"/outcome", "").want(t, http.StatusOK, write(photo))
		d.raw(t, "POST", outbox, write(omitted)).want(t, http.StatusBadRequest, "fetch the write by its id")
	}
	d.raw(t, "GET", outbox+"/1-1", "").want(t, http.StatusNotFound)
}
