package cli

import (
	"runtime"
	"testing"
	"time"
)

func TestSpareMemoryGoesBack(t *testing.T) {
	burst := make([]byte, 4*worthReturning)
	runtime.KeepAlive(burst)
	runtime.GC()
	returnSpareMemory()
	if _, spare := heapBytes(); spare >= worthReturning {
		t.Errorf("%d bytes are still spare", spare)
	}
}

func TestEachCollectionIsNoticed(t *testing.T) {
	noticed := make(chan struct{}, 1)
	afterEachCollection(func() {
		select {
		case noticed <- struct{}{}:
		default:
		}
	})
	for deadline, seen := time.Now().Add(10*time.Second), 0; seen < 3; {
		runtime.GC()
		select {
		case <-noticed:
			seen++
		case <-time.After(10 * time.Millisecond):
			if time.Now().After(deadline) {
				t.Fatal("only", seen, "collections were noticed")
			}
		}
	}
}
