package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"time"
)

var handedOver = regexp.MustCompile(`(?i)handed over`)

// drill runs a careless restore drill, with the pair's own key, and cuts the real link meanwhile. Only the cut is noted as a fault.
func (r *Run) drill(side int, admit bool) error {
	own, peer := r.servers[side], r.servers[1-side]
	spare := &Server{side: side, port: r.port + 20, program: r.program, dir: filepath.Join(filepath.Dir(own.dir), "spare"), record: r.Record}
	defer spare.close()
	if err := r.restoreSpare(spare, own); err != nil {
		return err
	}
	for account := range r.accounts {
		s := (&Office{Run: r}).visit(spare, account)
		deleted := s.do("SELECT INBOX").ok() && s.do(`UID STORE 1:* +FLAGS.SILENT (\Deleted)`).ok() && s.do("EXPUNGE").ok()
		if s.close(); !deleted {
			return errors.New("the spare deleted nothing")
		}
	}
	spare.stop()
	if err := errors.Join(r.configureSpare(spare, own, peer.address(portPeer)), spare.start()); err != nil {
		return err
	}
	r.rest(0, 1500)
	_ = r.hold(r.cut(), 4000, 8000)
	if !admit || !r.await(caughtUp, time.Minute) {
		return nil
	}
	var out string
	for began := time.Now(); !handedOver.MatchString(out) && time.Since(began) < time.Minute; time.Sleep(time.Second) {
		_, _ = peer.command("admit", "--yes", "--drop-changes") // it fails until the spare has called again
		out, _ = spare.command("status")
	}
	r.want(handedOver.MatchString(out), "D32", 0, side, "a minute after admit, the spare says: %.400s", out)
	return nil
}

// restoreSpare leaves it serving a new backup of a side's, with no peer.
func (r *Run) restoreSpare(spare, own *Server) error {
	if err := errors.Join(os.RemoveAll(spare.dir), r.configureSpare(spare, own, nowhere)); err != nil {
		return err
	}
	if out, err := own.command("backup", spare.path("backup")); err != nil {
		return fmt.Errorf("backup: %w: %s", err, out)
	}
	if out, err := spare.command("restore", "server", spare.path("backup")); err != nil {
		return fmt.Errorf("restore: %w: %s", err, out)
	}
	return spare.serveAlone()
}

func (r *Run) configureSpare(spare, own *Server, peer string) error {
	key, err := os.ReadFile(own.path("pair.key"))
	with := settings{key: string(key), peer: peer, peerAdmin: nowhere}
	for account := range r.accounts {
		with.accounts = append(with.accounts, account)
	}
	return errors.Join(err, spare.configure(r.options, with))
}
