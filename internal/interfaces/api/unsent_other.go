//go:build !linux && !darwin

package api

import "net"

func limitUnsent(net.Conn, int) {}
