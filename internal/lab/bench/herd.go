package bench

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/wire"
)

// herd is a failover at peak: side a goes, and all its clients come to side b.
type herd struct {
	Sessions    int           `default:"2000" help:"TLS sessions in IDLE, each with its own account and address."`
	Event       string        `default:"kill" enum:"kill,stop,restart" help:"Side a is killed, or is stopped as planned and started again, or both sides restart and so remember no login."`
	Scheme      string        `default:"ARGON2ID" help:"How passwords are stored."`
	Certificate string        `default:"rsa" enum:"rsa,p256" help:"RSA-2048, or ECDSA."`
	NoTickets   bool          `help:"The clients resume no TLS session, so that each costs a signature."`
	Cores       int           `default:"8" help:"For each side, or 0 to confine nothing. Side b has its own; side a and the clients share if they must."`
	Deadline    time.Duration `default:"60s" help:"How long the clients keep trying."`
	Rate        float64       `default:"100" help:"Deliveries a second meanwhile."`
	Lease       time.Duration `default:"2500ms" help:"Deliveries due within this long of the event are left out of ack_*, as they may wait for the lease."`
	Listed      int           `default:"5000" help:"Messages in the folder whose listing is timed."`
}

// The account after the sessions' has the folder that is listed.
func (h *herd) accounts() int { return h.Sessions + 1 }

func (h *herd) run(ctx context.Context, r *rig) error {
	if r.pair == nil || r.RivalOnly {
		return errNotOurs
	}
	hash, err := auth.Hash(h.Scheme, pair.Password)
	if err != nil {
		return err
	}
	hashRate, err := h.divideCores(r, hash)
	if err != nil {
		return err
	}
	clients := &flock{rig: r, noTickets: h.NoTickets}
	if clients.imaps, err = h.certify(r); err != nil {
		return err
	}
	err = r.furnish(ctx, func(account int) int {
		if account == h.Sessions {
			return h.Listed
		}
		return 1
	})
	if err == nil && h.Event != "restart" { // where the first logins are forgotten, so they may as well be quick
		err = restartWith(ctx, r, hash)
	}
	if err != nil {
		return err
	}
	listing, _, err := r.list(wire.A, h.Sessions, h.Listed, new(figures), "first", "repeat")
	if err != nil {
		return err
	}
	if err := h.failOver(ctx, r, clients, hash, hashRate); err != nil {
		return err
	}
	if err := r.timeListing(h.Sessions, h.Listed, &r.figures, listing); err != nil {
		return err
	}
	if err := restartWith(ctx, r, "{PLAIN}"+pair.Password); err != nil {
		return err
	}
	return r.checkAll(ctx, r.Patience)
}

// divideCores confines the sides and the lab, and returns how many hashes a second side b's cores can do.
func (h *herd) divideCores(r *rig, hash string) (hashRate float64, _ error) {
	all := pair.Cores()
	if h.Cores == 0 {
		return hashesPerSecond(hash, len(all)), nil
	}
	if h.Cores < 0 || h.Cores >= len(all) {
		return 0, fmt.Errorf("--cores must leave the clients some of this machine's %d", len(all))
	}
	b, rest := all[:h.Cores], all[h.Cores:]
	a, lab := rest, rest
	// Only a side that stops as planned is measured. Otherwise more cores just shorten the wait for the first logins.
	if h.Event == "stop" && len(rest) > h.Cores {
		a, lab = rest[:h.Cores], rest[h.Cores:]
	}
	r.pair.A.Cores, r.pair.B.Cores = a, b
	err := pair.Confine(b)
	hashRate = hashesPerSecond(hash, h.Cores)
	return hashRate, errors.Join(err, pair.Confine(lab))
}

func hashesPerSecond(hash string, cores int) float64 {
	const warmUp, timed = 500 * time.Millisecond, 2 * time.Second
	var done atomic.Int64
	var hashing sync.WaitGroup
	from := time.Now().Add(warmUp)
	for range cores {
		hashing.Go(func() {
			for auth.Matches(hash, "", pair.Password) && time.Since(from) < timed {
				if time.Since(from) > 0 {
					done.Add(1)
				}
			}
		})
	}
	hashing.Wait()
	return float64(done.Load()) / timed.Seconds()
}

func (h *herd) certify(r *rig) (imaps [2]string, err error) {
	var key crypto.Signer
	if h.Certificate == "rsa" {
		key, err = rsa.GenerateKey(rand.Reader, 2048)
	} else {
		key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	}
	for side, s := range r.servers() {
		if err == nil {
			imaps[side], _, err = offerTLSWith(s, r.Config, key)
		}
	}
	return imaps, err
}

// restartWith stops both sides, and starts them with every password stored as hash.
func restartWith(ctx context.Context, r *rig, hash string) error {
	for _, s := range r.servers() {
		if s.Running() {
			if err := s.Stop(); err != nil {
				return err
			}
		}
	}
	r.sender.HangUp()
	var file strings.Builder
	for account := range r.tally.Accounts() {
		fmt.Fprintf(&file, "%s:%s\n", r.user(account), hash)
	}
	if err := os.WriteFile(r.pair.Accounts, []byte(file.String()), 0o644); err != nil {
		return err
	}
	return r.start(ctx)
}

// failOver opens the sessions, brings the event about, and waits until they are all back or the deadline has passed.
func (h *herd) failOver(ctx context.Context, r *rig, clients *flock, hash string, hashRate float64) error {
	defer clients.disperse()
	if err := clients.gather(ctx, h.Sessions); err != nil {
		return err
	}
	if h.Event == "restart" {
		if err := restartWith(ctx, r, hash); err != nil {
			return err
		}
	}
	var acks, late load.Latencies
	var others errgroup.Group
	delivering, stop := context.WithCancel(ctx)
	others.Go(func() error {
		return load.Pace(delivering, h.Rate, func(due time.Time) error {
			late.Add(due, time.Since(due))
			account := r.intN(h.Sessions)
			_, _, err := r.deliver(ctx, usualSide(account), account, tally.Small)
			acks.Add(due, time.Since(due))
			return err
		})
	})
	_ = load.Sleep(ctx, time.Second) // an interrupt shows below

	r.say("%s, with %d sessions on side a", h.Event, h.Sessions)
	began, cpuBefore := time.Now(), r.pair.B.Usage().CPU
	var restart errgroup.Group
	switch h.Event {
	case "kill":
		r.pair.A.Kill()
	case "stop":
		restart.Go(func() error { return restartA(ctx, r) })
	}
	clients.move(ctx, began.Add(h.Deadline))
	ended, usage := time.Now(), r.pair.B.Usage()
	err := restart.Wait()
	_ = load.Sleep(ctx, max(time.Until(began.Add(h.Lease)), 0)+time.Second)
	stop()
	err = errors.Join(err, others.Wait(), clients.disperse(), ctx.Err())

	clients.addFigures(began, ended, hashRate)
	r.figures.add("cpu_s", (usage.CPU - cpuBefore).Seconds())
	r.figures.add("peak_rss_mib", usage.PeakRSS/mebibyte)
	r.figures.addLatencies("ack", acks.Between(began.Add(h.Lease), time.Now()))
	// If this is near ack_p99_ms, it is the lab that was short of cores.
	r.figures.add("lab_late_p99_ms", milliseconds(late.Between(began.Add(h.Lease), time.Now()).Quantile(0.99)))
	r.figures.add("longest_wait_ms", milliseconds(acks.Quantile(1)))
	return err
}

func restartA(ctx context.Context, r *rig) error {
	began := time.Now()
	if err := r.pair.A.Stop(); err != nil {
		return err
	}
	r.figures.add("stop_s", time.Since(began).Seconds())
	began = time.Now()
	if err := r.pair.A.Start(); err != nil {
		return err
	}
	err := r.pair.A.WaitReady(ctx)
	r.figures.add("start_s", time.Since(began).Seconds())
	return err
}
