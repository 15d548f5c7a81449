//go:build !unix

package client

import "net"

// isOpen can't tell without blocking here, so an idle connection is replaced.
func isOpen(net.Conn) bool { return false }
