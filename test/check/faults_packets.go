package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"
)

// losePackets are the faults that need a network of the run's own. The relay loses nothing, so no other fault makes a link copy-only.
var losePackets = []string{"lossy", "packet-flap"}

// ownNetwork starts this program again in a new network namespace, unless that has been done, so that its rules drop nobody else's packets.
func ownNetwork() error {
	const left = "CHECK_LEFT_NETWORK"
	namespace, err := os.Readlink("/proc/self/ns/net")
	if err != nil {
		return err
	}
	if os.Getenv(left) != "" && os.Getenv(left) != namespace {
		return errors.Join(shell("ip", "link", "set", "lo", "up", "mtu", "1500"),
			shell("nft", "add table inet faults; add chain inet faults arriving { type filter hook input priority 0; }"))
	}
	unshare, err := exec.LookPath("unshare")
	if err != nil {
		return err
	}
	return syscall.Exec(unshare, slices.Concat([]string{"unshare", "--net"}, os.Args), append(os.Environ(), left+"="+namespace))
}

// drop loses those of the link's packets that match, in the words of nftables, on both legs of the relay.
func (r *Run) drop(match string) error {
	a, b := r.servers[0].port, r.servers[1].port
	ports := fmt.Sprintf("{ %d, %d, %d, %d }", a+portPeer, a+portDials, b+portPeer, b+portDials)
	return shell("nft", fmt.Sprintf("add rule inet faults arriving tcp dport %s %s drop; add rule inet faults arriving tcp sport %[1]s %[2]s drop", ports, match))
}

func dropNothing() error { return shell("nft", "flush chain inet faults arriving") }

func (r *Run) lossy(side int) error {
	defer r.note(brokenLink, 0)()
	err := r.drop(fmt.Sprint("numgen random mod 100 lt ", pick(r.dice, []int{15, 20, 30})))
	return errors.Join(err, r.endureBadNetwork(side), dropNothing())
}

func (r *Run) flapPackets(side int) error {
	defer r.note(brokenLink, 0)()
	dark, lit := r.between(300, 900), r.between(150, 600)
	endured := make(chan error, 1)
	go func() { endured <- r.endureBadNetwork(side) }()
	var err error
	for len(endured) == 0 {
		err = errors.Join(err, r.drop(""))
		time.Sleep(dark)
		err = errors.Join(err, dropNothing())
		time.Sleep(lit)
	}
	return errors.Join(err, <-endured)
}

// endureBadNetwork lets clients work on a copy-only link, and may restart a side meanwhile. A remark says if no such link came.
func (r *Run) endureBadNetwork(side int) (err error) {
	if !r.await(func(s Status) bool { return s.Sides[0].CopyOnly }, 10*time.Second) {
		r.add(Event{Op: "remark", Start: r.now(), Text: "no copy-only link came in 10 s"})
	}
	r.rest(4000, 8000)
	end := pick(r.dice, []func(*Server){nil, nil, (*Server).kill, (*Server).stop})
	if end != nil {
		err = r.restart(side, end, 0, 1500)
		r.rest(3000, 6000)
	}
	return err
}
