//go:build !linux

package api

import "net"

// Elsewhere every byte goes by the ordinary calls, for which each socket takes a goroutine.
func readNow(net.Conn, []byte) (n int, ended bool) { return 0, false }
func writeNow(net.Conn, []byte) int                { return 0 }
