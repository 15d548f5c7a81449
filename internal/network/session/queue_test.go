package session

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/link"
)

func TestAnOlderMessageDoesNotReplaceANewerOne(t *testing.T) {
	p := connect(1)
	p.send(p.a, link.Message{Lane: link.Urgent, Data: []byte("new"), Key: 7, Deadline: p.now.Add(2 * time.Second)})
	p.send(p.a, link.Message{Lane: link.Urgent, Data: []byte("old"), Key: 7, Deadline: p.now.Add(time.Second)})
	if p.run(time.Second); len(p.b.got) != 1 || string(p.b.got[0].Data) != "new" {
		t.Errorf("got %v", p.b.got)
	}
}
