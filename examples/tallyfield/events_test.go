package main

import (
	"net/http/httptest"
	"strings"
	"testing"
	"unicode/utf8"

	"golang.org/x/net/websocket"

	"github.com/strandline/strandline"
)

// A browser closes a socket on which a text frame isn't UTF-8.
func TestAMembersBadBytesDoNotReachThePage(t *testing.T) {
	ledger := &strandline.Result{Columns: make([]strandline.Column, 1), Rows: [][]any{{"{\"body\": \"\xff\"}"}}}
	server := httptest.NewServer(websocket.Handler(func(page *websocket.Conn) {
		if err := (feed{page: page}).sendLedger(ledger, nil); err != nil {
			t.Error(err)
		}
	}))
	defer server.Close()
	page, err := websocket.Dial(strings.Replace(server.URL, "http", "ws", 1), "", server.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer page.Close()
	var frame string
	if err := websocket.Message.Receive(page, &frame); err != nil || !utf8.ValidString(frame) {
		t.Errorf("the page got %q, %v", frame, err)
	}
}
