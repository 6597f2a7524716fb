// Package sites puts each side of a pair in a network namespace of its own, with a line for IP packets between the two.
// A Switch does that for many hosts.
// Unlike package wire, it has the kernel's TCP run from end to end, so that a lost packet costs what it really does.
//
// The namespaces have no names, and end with their last user, however that ends. A Network changes nothing in the caller's own.
// It needs root, iproute2 and nftables.
package sites

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// A Network is two sites, indexed by wire.Side.
type Network [2]*Site

// A Site is one namespace.
type Site struct {
	// Address is the site's on the line.
	Address string

	jobs       chan func() // for the thread that lives there
	thread     int
	line       *os.File
	listeners  []net.Listener
	forwarding sync.WaitGroup
}

// New makes both sites and the line.
func New(line Line) (*Network, error) {
	n := new(Network)
	addresses := [2]string{"198.18.9.1", "198.18.9.2"}
	for i := range n {
		n[i] = &Site{Address: addresses[i]}
		if err := n[i].open(fmt.Sprintf(setUp, addresses[i], addresses[1-i])); err != nil {
			n.Close()
			return nil, err
		}
	}
	go line.carry(n[0].line, n[1].line)
	go line.carry(n[1].line, n[0].line)
	return n, nil
}

// Close lets go of the namespaces.
func (n *Network) Close() {
	for _, s := range n {
		if s != nil {
			s.close()
		}
	}
}

func (s *Site) close() {
	for _, l := range s.listeners {
		l.Close()
	}
	s.forwarding.Wait()
	s.line.Close()
	close(s.jobs)
}

const setUp = `
ip link set lo up
ip address add %s/24 dev wan
ip link set wan txqueuelen 5000 up
ip route add %s/32 dev wan congctl cubic
nft add table inet faults
nft add chain inet faults arriving '{ type filter hook input priority 0; }'`

// work starts the site's thread.
func (s *Site) work() {
	s.jobs = make(chan func())
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with this goroutine
		for job := range s.jobs {
			job()
		}
	}()
}

func (s *Site) open(script string) error {
	s.work()
	err := s.do(func() (err error) {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return err
		}
		s.thread = unix.Gettid()
		s.line, err = openTunnel("wan")
		if err != nil {
			return err
		}
		return s.run("sh", "-ec", script)
	})
	if err != nil {
		return fmt.Errorf("making a network namespace, which takes root, iproute2 and nftables: %w", err)
	}
	return nil
}

// do runs a job in the site.
func (s *Site) do(job func() error) error {
	done := make(chan error)
	s.jobs <- func() { done <- job() }
	return <-done
}

// Command is exec.Command in the site.
func (s *Site) Command(words ...string) *exec.Cmd {
	namespace := fmt.Sprintf("--net=/proc/%d/task/%d/ns/net", os.Getpid(), s.thread)
	return exec.Command("nsenter", append([]string{namespace}, words...)...)
}

func (s *Site) run(words ...string) error {
	out, err := s.Command(words...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s: %w: %s", words[0], err, out)
	}
	return nil
}

// Drop loses the packets that come from the other site and match, in the words of nftables. An empty match is all of them.
func (s *Site) Drop(match string) error {
	return s.run("nft", "add rule inet faults arriving iifname wan "+match+" drop")
}

// Heal undoes every Drop.
func (s *Site) Heal() error { return s.run("nft", "flush chain inet faults arriving") }

// Forward has a loopback address of the caller's lead to the same one in the site.
func (s *Site) Forward(address string) error { return s.bridge(address, outside, s.do) }

// Reach is Forward the other way.
func (s *Site) Reach(address string) error { return s.bridge(address, s.do, outside) }

func outside(job func() error) error { return job() }

func (s *Site) bridge(address string, from, to func(job func() error) error) error {
	var l net.Listener
	if err := from(func() (err error) {
		l, err = net.Listen("tcp", address)
		return err
	}); err != nil {
		return err
	}
	s.listeners = append(s.listeners, l)
	s.forwarding.Go(func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			forward(near, address, to)
		}
	})
	return nil
}

func forward(near net.Conn, address string, in func(job func() error) error) {
	var far net.Conn
	err := in(func() (err error) {
		far, err = net.Dial("tcp", address)
		return err
	})
	if err != nil {
		near.Close()
		return
	}
	pump := func(to, from net.Conn) {
		io.Copy(to, from)
		to.Close()
	}
	go pump(far, near)
	go pump(near, far)
}
