package netlab

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	threadNamespace = "/proc/thread-self/ns/net"
	isolatedMark    = "STRANDLAB_ISOLATED"
)

// Isolate replaces this process with a new run of itself, in a namespace that has only loopback.
// It returns nil in that run.
func Isolate() error {
	if isolated() {
		return exec.Command("ip", "link", "set", "lo", "up").Run()
	}
	if err := Available(); err != nil {
		return err
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("make a network namespace: %w", err)
	}
	own, err := os.Readlink(threadNamespace)
	if err != nil {
		return err
	}
	return errors.Join(os.Setenv(isolatedMark, own), syscall.Exec(program, os.Args, os.Environ()))
}

func isolated() bool {
	own, err := os.Readlink("/proc/self/ns/net")
	return err == nil && own == os.Getenv(isolatedMark)
}

func newNamespace() (namespace *os.File, err error) {
	err = awayFromHome(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return err
		}
		namespace, err = os.Open(threadNamespace)
		return err
	})
	return namespace, err
}

func inNamespace(namespace *os.File, fn func() error) error {
	return awayFromHome(func() error {
		if err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("enter a namespace: %w", err)
		}
		return fn()
	})
}

// awayFromHome lets fn move its thread to another namespace, and then brings the thread back.
func awayFromHome(fn func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home, err := os.Open(threadNamespace)
	if err != nil {
		return err
	}
	defer func() {
		if err := unix.Setns(int(home.Fd()), unix.CLONE_NEWNET); err != nil {
			panic(fmt.Errorf("netlab: a thread is stuck in another namespace: %w", err))
		}
		_ = home.Close()
	}()
	return fn()
}

// flushConntrack empties the calling thread's connection table.
func flushConntrack() error {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_NETFILTER)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(fd) }()
	const deleteFlows = unix.NFNL_SUBSYS_CTNETLINK<<8 | 2
	request, _ := binary.Append(nil, binary.NativeEndian, struct {
		unix.NlMsghdr
		unix.Nfgenmsg
	}{NlMsghdr: unix.NlMsghdr{Len: unix.SizeofNlMsghdr + 4, Type: deleteFlows, Flags: unix.NLM_F_REQUEST | unix.NLM_F_ACK}})
	if _, err := unix.Write(fd, request); err != nil {
		return err
	}
	var reply [128]byte
	if _, err := unix.Read(fd, reply[:]); err != nil {
		return err
	}
	if code := int32(binary.NativeEndian.Uint32(reply[unix.SizeofNlMsghdr:])); code != 0 {
		return fmt.Errorf("flush NAT mappings: %w", unix.Errno(-code))
	}
	return nil
}

// tun is the descriptor of a TUN device, which disappears when it is closed.
type tun int

func openTUN(name string) (tun, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return 0, err
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return 0, errors.Join(err, unix.Close(fd))
	}
	return tun(fd), nil
}

func (t tun) setOffload(trains bool) error {
	const all = unix.TUN_F_CSUM | unix.TUN_F_TSO4 | unix.TUN_F_USO4 | unix.TUN_F_USO6
	if trains && unix.IoctlSetInt(int(t), unix.TUNSETOFFLOAD, all) == nil { // kernels before 6.2 refuse
		return nil
	}
	return unix.IoctlSetInt(int(t), unix.TUNSETOFFLOAD, unix.TUN_F_CSUM)
}

func (t tun) read(frame []byte) (int, bool) {
	n, err := unix.Read(int(t), frame)
	return n, err == nil && n >= frameHeader
}

// write loses the frame if the device refuses it, as a network may.
func (t tun) write(frame []byte) { _, _ = unix.Write(int(t), frame) }

func (t tun) close() error { return unix.Close(int(t)) }

// poller waits for any of several devices to have a packet.
type poller struct {
	fd     int
	events [64]unix.EpollEvent
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &poller{fd: fd}, err
}

func (p *poller) add(t tun) error {
	return unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, int(t), &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(t)})
}

// wait yields the devices that are ready within the timeout.
func (p *poller) wait(timeout time.Duration) iter.Seq[tun] {
	return func(yield func(tun) bool) {
		if timeout > 0 { // epoll's own timeout is in whole milliseconds
			limit := unix.NsecToTimespec(int64(timeout))
			if n, _ := unix.Ppoll([]unix.PollFd{{Fd: int32(p.fd), Events: unix.POLLIN}}, &limit, nil); n <= 0 {
				return
			}
		}
		n, _ := unix.EpollWait(p.fd, p.events[:], 0)
		for _, event := range p.events[:max(n, 0)] {
			if !yield(tun(event.Fd)) {
				return
			}
		}
	}
}

func (p *poller) close() { _ = unix.Close(p.fd) }

func nap(d time.Duration) {
	limit := unix.NsecToTimespec(int64(d))
	_ = unix.Nanosleep(&limit, nil)
}

// takeUrgentThread gives the calling goroutine a thread that runs ahead of the load it is timing.
func takeUrgentThread() (release func()) {
	runtime.LockOSThread()
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), -15) // without it, delays are only less exact
	return func() {
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 0)
		runtime.UnlockOSThread()
	}
}
