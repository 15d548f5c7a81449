package leg

import (
	"io"
	"sync"
)

const (
	smallRead = 1 << 10
	largeRead = 32 << 10
)

var largeBuffers = sync.Pool{New: func() any { return new([largeRead]byte) }}

// Pump hands consume whatever r yields, until either fails. The end of r is [io.EOF].
// Most streams are idle, so it holds a large buffer only while reads keep filling a small one.
func Pump(r io.Reader, consume func([]byte) error) error {
	small := make([]byte, smallRead)
	for {
		n, err := pumpOnce(r, small, consume)
		if n == smallRead && err == nil {
			large := largeBuffers.Get().(*[largeRead]byte)
			for n >= smallRead && err == nil {
				n, err = pumpOnce(r, large[:], consume)
			}
			largeBuffers.Put(large)
		}
		if err != nil {
			return err
		}
	}
}

func pumpOnce(r io.Reader, buffer []byte, consume func([]byte) error) (int, error) {
	n, err := r.Read(buffer)
	if n > 0 {
		if err := consume(buffer[:n]); err != nil {
			return n, err
		}
	}
	return n, err
}
