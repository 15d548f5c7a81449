//go:build !unix

package api

import "net"

// hungUp can't tell without blocking here, so a request ends only once package http has noticed.
func hungUp(net.Conn) bool { return false }
