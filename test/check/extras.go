package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"
)

// The accounts of -sharing, -holds and -shut-out. The judge of ordinary mail knows nothing of them.
const (
	firstSharer = 120 // an owner and a guest for each side
	firstHolder = 130 // two under a legal hold, and two whose mail is purged
	doorkeeper  = 140 // stands in the record for all the names that are shut out
)

// amendForExtras adds to a side's settings what -scripts, -sharing, -holds and -shut-out need.
func (r *Run) amendForExtras(s *Server, with *settings) error {
	for i := range 4 {
		if r.sharing {
			with.accounts = append(with.accounts, firstSharer+i)
		}
		if r.holds {
			with.accounts = append(with.accounts, firstHolder+i)
		}
	}
	if r.holds || r.shutOut {
		with.peerAdmin = s.address(portAdminDials)
	}
	if r.shutOut {
		with.more += fmt.Sprintf("sasl.listen = %q\n", s.address(portSASL))
	}
	if r.scripts || r.shutOut {
		with.more += fmt.Sprintf("sieve.listen = %q\n", s.address(portSieve))
	}
	if !r.scripts {
		return nil
	}
	with.more += "sieve.before = [\"before.sieve\"]\n"
	return errors.Join(os.MkdirAll(s.dir, 0o700), os.WriteFile(s.path("before.sieve"), []byte(operatorsScript), 0o600))
}

// openExtras adds their clients.
func (r *Run) openExtras(add func(Client, time.Duration), dice func() *rand.Rand) error {
	office := &Office{Run: r, dir: filepath.Dir(r.servers[0].dir)}
	seat := func() desk { return desk{Office: office, Rand: dice()} }
	follow := func(c interface {
		Client
		Follower
	}, pace time.Duration) {
		add(c, pace)
		r.followers[0] = append(r.followers[0], c)
	}
	for account := 0; r.scripts && account < r.accounts; account++ {
		s := &Scripter{desk: seat(), account: account}
		if !s.upload(0) {
			return errors.New("the first script could not be uploaded")
		}
		follow(s, 400*time.Millisecond)
	}
	for side := 0; r.sharing && side < 2; side++ {
		owner := firstSharer + 2*side
		follow(&Sharer{team: team{desk: seat(), account: owner, side: side}}, 40*time.Millisecond)
		for watched := range 2 {
			add(&Surveyor{team{desk: seat(), account: owner, side: watched}}, 250*time.Millisecond)
		}
	}
	for i := 0; r.holds && i < 4; i++ {
		h := &Holder{desk: seat(), account: firstHolder + i, held: i < 2}
		if err := h.open(); err != nil {
			return err
		}
		follow(h, 60*time.Millisecond)
		if r.fleet != nil {
			add(&Shipper{seat(), h}, 20*time.Millisecond)
		}
	}
	door := new(Door)
	for side := 0; r.shutOut && side < 2; side++ {
		follow(&Doorkeeper{desk: seat(), door: door, side: side}, 20*time.Millisecond)
		r.workers.Go(func() { r.besiege(door, side) })
	}
	return nil
}
