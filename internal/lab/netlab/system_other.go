//go:build !linux

package netlab

import (
	"errors"
	"iter"
	"os"
	"time"
)

var errNeedsLinux = errors.New("network namespaces need Linux")

// Isolate fails: network namespaces need Linux.
func Isolate() error { return errNeedsLinux }

func isolated() bool                           { return false }
func newNamespace() (*os.File, error)          { return nil, errNeedsLinux }
func inNamespace(*os.File, func() error) error { return errNeedsLinux }
func flushConntrack() error                    { return errNeedsLinux }
func nap(time.Duration)                        {}
func takeUrgentThread() func()                 { return func() {} }

type tun int

func openTUN(string) (tun, error)   { return 0, errNeedsLinux }
func (tun) setOffload(bool) error   { return errNeedsLinux }
func (tun) read([]byte) (int, bool) { return 0, false }
func (tun) write([]byte)            {}
func (tun) close() error            { return errNeedsLinux }

type poller struct{}

func newPoller() (*poller, error)                { return nil, errNeedsLinux }
func (*poller) add(tun) error                    { return errNeedsLinux }
func (*poller) wait(time.Duration) iter.Seq[tun] { return nil }
func (*poller) close()                           {}
