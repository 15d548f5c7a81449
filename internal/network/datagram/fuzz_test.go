package datagram

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"net"
	"testing"
)

// FuzzStream sends any bytes inside TLS, in two writes.
func FuzzStream(f *testing.F) {
	acceptor := must(NewAcceptor())
	f.Add([]byte{0, 2, 'a', 'b', 0, 0, 0, 1}, []byte{'c', 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		near, far := net.Pipe()
		go func() {
			defer near.Close()
			client := tls.Client(near, &tls.Config{InsecureSkipVerify: true})
			_, _ = client.Write(first) // the stream may have been ended
			_, _ = client.Write(second)
		}()
		var read []byte
		acceptor.Accept(far, atOnce).Serve(func(packets []Packet) {
			for _, p := range packets {
				if read = append(binary.BigEndian.AppendUint16(read, uint16(len(p.Data))), p.Data...); len(p.Data) > MaxSize {
					t.Errorf("a packet has %d bytes", len(p.Data))
				}
			}
		})
		if !bytes.HasPrefix(append(bytes.Clone(first), second...), read) {
			t.Errorf("it read %x", read)
		}
	})
}
