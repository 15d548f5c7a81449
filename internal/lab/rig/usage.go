package rig

import (
	"net"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Usage is what a process has spent so far, and what it holds.
type Usage struct {
	CPU time.Duration
	// ChildrenCPU is that of its children that have ended.
	ChildrenCPU time.Duration
	// Memory is its resident size in bytes.
	Memory int64
}

// MachineTime is in the kernel's ticks. Stolen is what a hypervisor gave to others.
type MachineTime struct{ All, Busy, Stolen int64 }

// Cost is what a process took over a span of time.
type Cost struct {
	Cores    float64 `json:"cores"`
	MemoryMB int64   `json:"memory_mb"`
}

// Meter starts to measure a process. Call the result at the end of the span.
func Meter(pid int) func() Cost {
	start, before := time.Now(), UsageOf(pid)
	return func() Cost {
		after := UsageOf(pid)
		return Cost{float64(max(after.CPU-before.CPU, 0)*100/time.Since(start)) / 100, after.Memory / 1e6}
	}
}

// OnCores is the start of a command line that runs a program on some cores only.
func OnCores(cores ...int) []string {
	names := make([]string, len(cores))
	for i, core := range cores {
		names[i] = strconv.Itoa(core)
	}
	return []string{"taskset", "--cpu-list", strings.Join(names, ",")}
}

// InterfaceOf names the network interface that has one of this machine's names or addresses, or is empty.
func InterfaceOf(host string) string {
	wanted, _ := net.LookupIP(host)
	interfaces, _ := net.Interfaces()
	for _, i := range interfaces {
		addresses, _ := i.Addrs()
		for _, address := range addresses {
			if network, ok := address.(*net.IPNet); ok && slices.ContainsFunc(wanted, network.IP.Equal) {
				return i.Name
			}
		}
	}
	return ""
}

// Metric finds a figure without labels in Prometheus's text format.
func Metric(metrics []byte, name string) (int64, error) {
	_, rest, _ := strings.Cut(string(metrics), "\n"+name+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(text, 64)
	return int64(value), err
}
