package datagram

import "net/netip"

// NoSocket is the [Listener] of a device that has no UDP. Its sockets lose every packet.
func NoSocket(string) (Socket, error) { return make(noSocket), nil }

type noSocket chan struct{}

func (s noSocket) Serve(func([]Packet)) { <-s }
func (noSocket) Write([]Packet)         {}
func (noSocket) Local() netip.AddrPort  { return netip.AddrPort{} }
func (s noSocket) Close() error         { close(s); return nil }
