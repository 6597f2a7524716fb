package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/wire"
)

// What an attack may cost the others.
const (
	slowdown    = 3 // times their calm p99
	alwaysQuick = 100 * time.Millisecond
	mostMemory  = 1 << 30
	stopWithin  = time.Second // of the attacker's hanging up

	// A server that takes this much is killed, to spare the machine.
	fatalMemory = 4 << 30
	bystanders  = 100
)

type bully struct {
	Attacks  []string      `placeholder:"NAME" help:"Which to run, each on a new pair. By default all; cmd/twinlab/README.md lists them."`
	Duration time.Duration `default:"10s" help:"Of each attack, once it has made the mailbox that it needs. That is measured too."`
	Calm     time.Duration `default:"5s" help:"How long to measure before it."`
	Rate     float64       `default:"300" help:"The others' deliveries a second. They send a third as many IMAP commands, and log in a fifteenth as often."`
	Cores    int           `default:"4" help:"For each server, if the machine has twice as many. With under three times as many, side b shares its cores with the attacker."`
	Scale    float64       `default:"1" help:"Multiplies the attacker's connections and messages."`
	Scheme   string        `default:"ARGON2ID" help:"How passwords are stored. With a slow hash, logins and guesses cost what they do in service."`
	Untimed  bool          `help:"Check everything but time, as on a machine that is busy with other work."`
}

func (b *bully) accounts() int { return bystanders + probeAccounts }

func (b *bully) run(ctx context.Context, outer *rig) error {
	if outer.pair == nil || outer.RivalOnly {
		return errNotOurs
	}
	chosen := allAttacks()
	if len(b.Attacks) > 0 {
		chosen = nil
		for _, name := range b.Attacks {
			a, err := attackNamed(name)
			if err != nil {
				return err
			}
			chosen = append(chosen, a)
		}
	}
	cores, err := b.divideCores()
	if err != nil {
		return err
	}
	var failed error
	for _, a := range chosen {
		o := outer.Options
		o.Dir, o.Config = filepath.Join(o.Dir, a.name), a.config+"\n"+o.Config
		if a.script != "" {
			path := filepath.Join(outer.Dir, a.name+".sieve")
			if err := os.WriteFile(path, []byte(a.script), 0o644); err != nil {
				return err
			}
			o.Config = fmt.Sprintf("sieve.before = [%q]\n%s", path, o.Config)
		}
		r, err := newRig(o, b.accounts(), outer.log)
		if err != nil {
			return err
		}
		r.began, r.pair.A.Cores, r.pair.B.Cores = outer.began, cores[0], cores[1]
		imaps, _, err := offerTLS(r.pair.A, fmt.Sprintf("pop3.listen = %q\n%s", r.pair.A.POP3, o.Config))
		err = errors.Join(err, b.trial(ctx, r, a, imaps), r.crashes())
		r.close()
		r.figures.addResult(err)
		r.say("%s: %v", a.name, r.figures)
		for _, f := range r.figures {
			outer.figures.add(a.name+"."+f.key, f.value)
		}
		if err != nil {
			failed = errors.Join(failed, fmt.Errorf("%s: %w", a.name, err))
		}
		if ctx.Err() != nil {
			break
		}
	}
	return failed
}

// divideCores returns each server's cores, and keeps the lab to the rest.
// If there are too few for that, side b shares the lab's. Side a, which is attacked, never has more than its own.
func (b *bully) divideCores() (of [2][]int, _ error) {
	all := pair.Cores()
	if len(all) < 2*b.Cores || b.Untimed {
		return of, nil
	}
	rest, a := all[:len(all)-b.Cores], all[len(all)-b.Cores:]
	if len(rest) < 2*b.Cores {
		return [2][]int{a, rest[:b.Cores]}, pair.Confine(rest)
	}
	return [2][]int{a, rest[:b.Cores]}, pair.Confine(rest[b.Cores:])
}

func (b *bully) writeAccounts(r *rig, a attack) error {
	hash, err := auth.Hash(b.Scheme, pair.Password)
	var file strings.Builder
	for account := range b.accounts() {
		fmt.Fprintf(&file, "%s:%s\n", r.user(account), hash)
	}
	for i := range newcomers {
		fmt.Fprintf(&file, "%s:%s\n", newcomer(i), hash)
	}
	for i := range victims {
		fmt.Fprintf(&file, "%s:%s\n", victim(i), hash)
	}
	for i := range gangSize {
		fmt.Fprintf(&file, "%s:{PLAIN}%s::::::userdb_quota_rule=*:bytes=%d\n", attacker(i), pair.Password, a.quota)
	}
	return errors.Join(err, os.WriteFile(r.pair.Accounts, []byte(file.String()), 0o644))
}

// trial runs one attack on side a.
func (b *bully) trial(ctx context.Context, r *rig, a attack, imaps string) error {
	if err := b.writeAccounts(r, a); err != nil {
		return err
	}
	if err := r.furnish(ctx, func(int) int { return 5 }); err != nil {
		return err
	}
	others := newOthers(r, b.Rate)
	defer others.close()
	if err := others.open(ctx); err != nil {
		return err
	}
	linksBefore, err := others.links()
	if err != nil {
		return err
	}

	watch, stop := context.WithCancel(ctx)
	var watching errgroup.Group
	watching.Go(func() error { return others.run(ctx, watch) })
	watching.Go(func() error { return guardMemory(watch, r) })
	calm := r.mark()
	_ = load.Sleep(ctx, b.Calm) // an interrupt shows below
	calmEnd := time.Now()
	_ = load.Sleep(ctx, b.Calm/10) // or what is under way would make the calm look slow
	began := r.mark()
	r.say("%s: %s", a.name, a.about)
	got, attackErr := orders{
		Attack: a.name, Scale: b.Scale, Duration: b.Duration, Patience: r.Patience,
		IMAP: r.imap[wire.A], IMAPS: imaps, POP3: r.pair.A.POP3, Sieve: r.pair.A.Sieve, LMTP: r.pair.A.LMTP,
	}.carryOut(ctx)
	ended := time.Now()
	_ = load.Sleep(ctx, stopWithin)
	quiet := r.mark()
	_ = load.Sleep(ctx, time.Second)
	after := r.mark()
	stop()

	problems := []error{attackErr, watching.Wait(), ctx.Err()}
	wrong := func(bad bool, format string, args ...any) {
		if bad {
			problems = append(problems, fmt.Errorf("%w: %s", errWrong, fmt.Sprintf(format, args...)))
		}
	}
	r.figures.add("attack_s", ended.Sub(began.at).Seconds())
	for _, kind := range others.kinds() {
		was, is := kind.Between(calm.at, calmEnd).Quantile(0.99), kind.Between(began.at, ended).Quantile(0.99)
		r.figures.add(kind.name+"_calm_p99_ms", milliseconds(was))
		r.figures.add(kind.name+"_p99_ms", milliseconds(is))
		wrong(!b.Untimed && is > max(slowdown*was, alwaysQuick), "the others' p99 for %s rose from %v to %v", kind.name, was, is)
	}
	// What the attacker has written may keep the disk's housekeeping busy for longer.
	extra := coresUsed(quiet, after) - coresUsed(calm, began)
	r.figures.add("cores_left_busy", max(0, extra))
	wrong(!b.Untimed && !a.writes && extra > 0.5, "%.1f cores were still at work %v after the attacker had gone", extra, stopWithin)

	memory := max(r.pair.A.Usage().PeakRSS, r.pair.B.Usage().PeakRSS)
	r.figures.add("peak_rss_mib", memory/mebibyte)
	wrong(memory >= mostMemory, "a server took %d MiB", memory/mebibyte)

	refused, example := others.refusals()
	r.figures.add("refused", refused)
	wrong(refused > 0, "the others were refused %d times (%v)", refused, example)

	links, err := others.links()
	r.figures.add("breaks", max(0, links-linksBefore))
	wrong(err != nil || links != linksBefore, "the link broke (%v)", cmp.Or(err, errors.New("it was made again")))

	problems = append(problems, got.judge(a, ended.Sub(began.at), &r.figures))
	if r.pair.A.Running() && r.pair.B.Running() {
		problems = append(problems, r.checkAll(ctx, r.Patience)) // which knows their UIDs from before
	}
	return errors.Join(problems...)
}

func coresUsed(from, to mark) float64 {
	return (to.cpu - from.cpu).Seconds() / to.at.Sub(from.at).Seconds()
}

func guardMemory(ctx context.Context, r *rig) error {
	for load.Sleep(ctx, 50*time.Millisecond) == nil {
		if max(r.pair.A.Usage().RSS, r.pair.B.Usage().RSS) > fatalMemory {
			r.pair.A.Kill()
			r.pair.B.Kill()
			return fmt.Errorf("%w: the servers were killed, at %d MiB", errWrong, fatalMemory/mebibyte)
		}
	}
	return nil
}
