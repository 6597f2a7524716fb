package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

// Fleet is what -fleet adds: an etcd, and a second pair. The faults hit only the first, which keeps all but the holders' accounts.
type Fleet struct {
	etcd    *exec.Cmd
	url     string
	servers [2]*Server
}

func pairName(pair int) string { return fmt.Sprint("p", pair+1) }

// server numbers the second pair's sides 2 and 3, which the evidence calls c and d.
func (r *Run) server(number int) *Server {
	if number < 2 {
		return r.servers[number]
	}
	return r.fleet.servers[number-2]
}

func (r *Run) newFleet(dir string) (*Fleet, error) {
	f := new(Fleet)
	for side := range f.servers {
		f.servers[side] = &Server{side: side, port: r.port + 20 + 10*side, program: r.program, dir: filepath.Join(dir, sideName(2+side)), record: r.Record}
	}
	log, err := os.Create(filepath.Join(dir, "etcd.log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	f.url = "http://" + f.servers[0].address(portHook)
	peer := "http://" + f.servers[1].address(portHook)
	f.etcd = exec.Command(r.etcd, "--data-dir", filepath.Join(dir, "etcd"), "--listen-client-urls", f.url, "--advertise-client-urls", f.url,
		"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", "default="+peer)
	f.etcd.Stderr = log
	return f, f.etcd.Start()
}

// membership is what a server's configuration has in the place of an account file.
func (f *Fleet) membership(pair int) string {
	return fmt.Sprintf("pair = %q\ndirectory.endpoints = [%q]", pairName(pair), f.url)
}

// enrol tells the directory of the first pair, which is running, and gives it the accounts. Then it starts the second.
func (r *Run) enrol() error {
	command := func(words ...string) error {
		if out, err := r.servers[0].command(words...); err != nil {
			return fmt.Errorf("%v: %w: %s", words, err, out)
		}
		return nil
	}
	addPair := func(pair int) error {
		words := []string{"pair", "add", pairName(pair), "127.0.0.1", "127.0.0.1"}
		for name, port := range map[string]int{"imap": portIMAP, "lmtp": portLMTP, "pop3": portPOP3, "admin": portAdmin} {
			words = append(words, fmt.Sprintf("--%s=%d,%d", name, r.server(2*pair).port+port, r.server(2*pair+1).port+port))
		}
		return command(words...)
	}
	err := errors.Join(addPair(0), command("account", "import", r.servers[0].path("state/passwd")), addPair(1))
	for side, s := range r.fleet.servers {
		peer := r.fleet.servers[1-side]
		with := settings{key: fmt.Sprint(keyPrefix, "the second ", r.seed), peer: peer.address(portPeer), peerAdmin: peer.address(portAdmin), fleet: r.fleet.membership(1)}
		err = errors.Join(err, s.configure(r.options, with), s.start())
	}
	return err
}

func (r *Run) closeFleet() {
	for _, s := range r.fleet.servers {
		s.close()
		r.readLog(s)
	}
	_ = r.fleet.etcd.Process.Kill() // it may have ended
	_ = r.fleet.etcd.Wait()
}

// Shipper moves a holder's account from pair to pair, once no side runs an earlier release.
type Shipper struct {
	desk
	of *Holder
}

func (s *Shipper) step() {
	if s.outdated.Load() > 0 || !s.due(5*time.Second) {
		return
	}
	to := 1 - s.of.pair.Load()
	e := s.run(2, s.of.account, "account move", "", address(s.of.account), pairName(int(to)))
	if s.want(e.Outcome == done, "D34", s.of.account, 0, "a move that began at %v says: %.600s", e.Start, e.Text) {
		s.of.pair.Store(to)
	}
}
