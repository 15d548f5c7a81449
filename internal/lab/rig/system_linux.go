package rig

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unicode"

	"golang.org/x/sys/unix"
)

// Cores lists the cores on which this process may run.
func Cores() (cores []int, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// Confine keeps a process, and those that it starts from now on, to some cores.
func Confine(pid int, cores ...int) error {
	var chosen unix.CPUSet
	for _, core := range cores {
		chosen.Set(core)
	}
	for range 2 { // the second pass catches a thread that was born during the first
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			_ = unix.SchedSetaffinity(id, &chosen) // it may have ended
		}
	}
	return nil
}

// Pin confines this process, and those that it starts, to the first n of its cores. It returns how many it got.
func Pin(n int) (int, error) {
	cores, err := Cores()
	if err != nil {
		return 0, err
	}
	n = min(n, len(cores))
	runtime.GOMAXPROCS(n)
	return n, Confine(os.Getpid(), cores[:n]...)
}

// UsageOf reads a process's usage. It is zero if the process has gone.
func UsageOf(pid int) Usage {
	const tick = 10 * time.Millisecond // USER_HZ is 100 on every architecture
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := strings.Fields(string(text[strings.LastIndexByte(string(text), ')')+1:]))
	field := func(number int) int64 { // as proc(5) numbers them
		if number-3 >= len(fields) {
			return 0
		}
		n, _ := strconv.ParseInt(fields[number-3], 10, 64)
		return n
	}
	return Usage{
		CPU: time.Duration(field(14)+field(15)) * tick, ChildrenCPU: time.Duration(field(16)+field(17)) * tick,
		Memory: field(24) * int64(os.Getpagesize()),
	}
}

// WrittenBytes is what a process and its ended children have given the disk to write, as the kernel counts it.
// It counts a whole folio of the page cache for any byte that changes, and a folio may be megabytes.
func WrittenBytes(pid int) int64 { return procFigure(pid, "io", "\nwrite_bytes:") }

// DeviceBytes is what the block device that holds a folder has written, for anyone. It is zero if there is no such device.
func DeviceBytes(dir string) int64 {
	const sectorsWritten, sectorBytes = 6, 512 // see the kernel's Documentation/block/stat.rst
	var info unix.Stat_t
	if unix.Stat(dir, &info) != nil {
		return 0
	}
	text, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(info.Dev), unix.Minor(info.Dev)))
	fields := strings.Fields(string(text))
	if len(fields) <= sectorsWritten {
		return 0
	}
	sectors, _ := strconv.ParseInt(fields[sectorsWritten], 10, 64)
	return sectors * sectorBytes
}

// procFigure reads the number after a label in one of a process's files. It is zero if the process has gone.
func procFigure(pid int, file, label string) (n int64) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
	_, rest, _ := strings.Cut(string(text), label)
	_, _ = fmt.Sscan(rest, &n)
	return n
}

// Children lists the living children of a process that has one thread.
func Children(pid int) (pids []int) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", pid))
	for field := range strings.FieldsSeq(string(text)) {
		child, _ := strconv.Atoi(field)
		pids = append(pids, child)
	}
	return pids
}

// LoadAverage is the machine's, over the last minute.
func LoadAverage() (load float64) {
	text, _ := os.ReadFile("/proc/loadavg")
	_, _ = fmt.Sscan(string(text), &load)
	return load
}

// ReadMachineTime returns what all the machine's cores have done since it booted.
func ReadMachineTime() MachineTime {
	var user, nice, system, idle, disk, interrupts, softInterrupts, stolen int64
	text, _ := os.ReadFile("/proc/stat")
	_, _ = fmt.Sscanf(string(text), "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &disk, &interrupts, &softInterrupts, &stolen)
	busy := user + nice + system + interrupts + softInterrupts
	return MachineTime{All: busy + idle + disk + stolen, Busy: busy, Stolen: stolen}
}

// MachineMemory is how many bytes of the machine's memory could not be given to a new program. Files in memory count.
func MachineMemory() int64 {
	var total, free, available int64
	text, _ := os.ReadFile("/proc/meminfo")
	_, _ = fmt.Sscanf(string(text), "MemTotal: %d kB\nMemFree: %d kB\nMemAvailable: %d kB", &total, &free, &available)
	return (total - available) << 10
}

// AwaitedCore is how long this process's living threads have been ready to run, and had no core.
func AwaitedCore() (total time.Duration) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		var ran, waited int64
		text, _ := os.ReadFile("/proc/self/task/" + thread.Name() + "/schedstat")
		_, _ = fmt.Sscan(string(text), &ran, &waited)
		total += time.Duration(waited)
	}
	return total
}

// IsInMemory reports whether a folder's files have no disk.
func IsInMemory(dir string) bool {
	var info unix.Statfs_t
	return unix.Statfs(dir, &info) == nil && info.Type == unix.TMPFS_MAGIC
}

// MemoryFolder returns a folder whose files are kept in memory, or nothing if it lacks room for so many bytes.
func MemoryFolder(bytes int64) string {
	const folder = "/dev/shm"
	var info unix.Statfs_t
	if unix.Statfs(folder, &info) != nil || info.Bavail*uint64(info.Bsize) < uint64(bytes) {
		return ""
	}
	return folder
}

// SentBytes is what a network interface has sent.
func SentBytes(name string) (sent int64) {
	text, _ := os.ReadFile("/proc/self/net/dev")
	for line := range strings.Lines(string(text)) {
		if counters, ok := strings.CutPrefix(strings.TrimSpace(line), name+":"); ok {
			sent, _ = strconv.ParseInt(strings.Fields(counters)[8], 10, 64)
		}
	}
	return sent
}

// UDPOverflows counts the packets that this network's UDP sockets have dropped for lack of room.
func UDPOverflows() (dropped int64) {
	text, _ := os.ReadFile("/proc/self/net/snmp")
	for line := range strings.Lines(string(text)) {
		var others int64
		_, _ = fmt.Sscanf(line, "Udp: %d %d %d %d %d", &others, &others, &others, &others, &dropped)
	}
	return dropped
}

// TCPAccepted counts the connections that this network's listeners have taken.
func TCPAccepted() (accepted int64) {
	text, _ := os.ReadFile("/proc/self/net/snmp")
	for line := range strings.Lines(string(text)) {
		var others int64
		_, _ = fmt.Sscanf(line, "Tcp: %d %d %d %d %d %d", &others, &others, &others, &others, &others, &accepted)
	}
	return accepted
}

// Tethered makes a child that dies with this process, and that the terminal's Ctrl-C leaves to it.
func Tethered() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// Freeze stops a process with its sockets open, or lets it go on.
func Freeze(p *os.Process, frozen bool) error {
	if frozen {
		return p.Signal(syscall.SIGSTOP)
	}
	return p.Signal(syscall.SIGCONT)
}

// PeakMemory is the largest resident size that a process has had, in bytes.
func PeakMemory(pid int) int64 { return procFigure(pid, "status", "VmHWM:") << 10 }

// OwnMemory is the part of a process's resident size that no file backs, and that the kernel therefore can't just drop.
func OwnMemory(pid int) int64 { return procFigure(pid, "status", "RssAnon:") << 10 }

// DenyDescriptors lets a process open no more files or sockets, until lift is called.
func DenyDescriptors(pid int) (lift func() error, err error) {
	var usual unix.Rlimit
	if err := unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &usual); err != nil {
		return nil, err
	}
	lift = func() error {
		if err := unix.Prlimit(pid, unix.RLIMIT_NOFILE, &usual, nil); !errors.Is(err, unix.ESRCH) {
			return err
		}
		return nil
	}
	return lift, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: usual.Max}, nil)
}

// Interrupts returns how many interrupts of devices each core has served.
func Interrupts() map[int]int64 {
	counts := map[int]int64{}
	text, _ := os.ReadFile("/proc/interrupts") // with none, all cores are alike
	for line := range strings.Lines(string(text)) {
		fields := strings.Fields(line)
		if len(fields) == 0 || !unicode.IsDigit(rune(fields[0][0])) {
			continue
		}
		for core, field := range fields[1:] {
			n, _ := strconv.ParseInt(field, 10, 64) // the words after the counts add nothing
			counts[core] += n
		}
	}
	return counts
}

// TakePrecedence has other programs leave this process's cores to it, if it runs as root.
func TakePrecedence() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = unix.Setpriority(unix.PRIO_PROCESS, id, -15)
	}
}
