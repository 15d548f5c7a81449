package main

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"syscall/js"
)

// Chromium keeps a large value in a file with no checksum. IndexedDB stores the whole buffer behind a view, so ours goes
// there, after the view's end. A tab of an earlier release then reads the value as ever, and writes its own with none.

func withChecksum(value []byte) js.Value {
	return bytesTo(binary.BigEndian.AppendUint32(slices.Clip(value), crc32.ChecksumIEEE(value))).Call("subarray", 0, len(value))
}

func withoutChecksum(view js.Value) (value []byte, sound bool) {
	if !view.InstanceOf(uint8Array) {
		return nil, false
	}
	whole, length := bytesOf(view.Get("buffer")), view.Length()
	value, sum := whole[:length], whole[length:]
	return value, len(sum) == 0 || len(sum) == crc32.Size && binary.BigEndian.Uint32(sum) == crc32.ChecksumIEEE(value)
}
