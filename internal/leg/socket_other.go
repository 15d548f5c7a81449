//go:build !linux || !(amd64 || arm64)

package leg

func quicken(socket plainUDP) udpSocket { return socket }

func disregardLoss(uintptr) {}
