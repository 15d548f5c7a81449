package pages

import (
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// blockSize bounds what one zstd frame may expand to, so that memory is spent only on data that really decodes.
const blockSize = 256 << 10

// One codec serves the whole process, however many nodes and strands it runs.
var (
	zstdEncoder = sync.OnceValue(func() *zstd.Encoder {
		return must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(blockSize),
			zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true), zstd.WithSingleSegment(true),
			zstd.WithEncoderConcurrency(codecs()),
			zstd.WithAllLitEntropyCompression(true))) // edits of cells hold few repeats, but many small numbers
	})
	zstdDecoder = sync.OnceValue(func() *zstd.Decoder {
		return must(zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2*blockSize), zstd.WithDecoderConcurrency(codecs()),
			zstd.WithDecodeAllCapLimit(true)))
	})
)

// codecs is how many calls may run at once. Each keeps about a megabyte for good.
func codecs() int { return min(runtime.GOMAXPROCS(0), 8) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Compress appends src to dst as a series of length-prefixed zstd frames.
func Compress(dst, src []byte) []byte {
	for block := range slices.Chunk(src, blockSize) {
		at := len(dst)
		dst = zstdEncoder().EncodeAll(block, append(dst, 0, 0, 0, 0))
		binary.LittleEndian.PutUint32(dst[at:], uint32(len(dst)-at-4))
	}
	return dst
}

// Decompress reverses [Compress], appending to dst. It fails if src expands to more than limit bytes.
func Decompress(dst, src []byte, limit int) ([]byte, error) {
	for end := len(dst) + limit; len(src) > 0; {
		length := firstFrame(src)
		if length == 0 {
			return nil, errors.New("truncated zstd frame")
		}
		frame := src[4:length]
		src = src[length:]

		var header zstd.Header
		if err := header.Decode(frame); err != nil {
			return nil, fmt.Errorf("zstd header: %w", err)
		}
		if !header.HasFCS || header.FrameContentSize > uint64(min(blockSize, end-len(dst))) {
			return nil, errors.New("zstd frame is too large")
		}
		size := int(header.FrameContentSize)
		dst = slices.Grow(dst, size)
		block, err := zstdDecoder().DecodeAll(frame, dst[len(dst):][:0:size])
		if err != nil {
			return nil, fmt.Errorf("zstd frame: %w", err)
		}
		dst = append(dst, block...)
	}
	return dst, nil
}

// firstFrame returns the length of the first frame that [Compress] wrote, with its prefix, or 0 if it is cut short.
func firstFrame(src []byte) int {
	if len(src) < 4 || uint64(binary.LittleEndian.Uint32(src)) > uint64(len(src)-4) {
		return 0
	}
	return 4 + int(binary.LittleEndian.Uint32(src))
}
