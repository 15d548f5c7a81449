package engine

import (
	"unsafe"

	"golang.org/x/sys/windows"
)

// freeze makes any access to memory fault. Windows protects only committed pages, one allocation at a time.
func freeze(memory []byte) {
	at := uintptr(unsafe.Pointer(unsafe.SliceData(memory)))
	for end := at + uintptr(len(memory)); at < end; {
		var region windows.MemoryBasicInformation
		if windows.VirtualQuery(at, &region, unsafe.Sizeof(region)) != nil || region.State != windows.MEM_COMMIT {
			return
		}
		var old uint32
		size := min(region.RegionSize, end-at)
		_ = windows.VirtualProtect(at, size, windows.PAGE_NOACCESS, &old) // the next tick tries again
		at += size
	}
}
