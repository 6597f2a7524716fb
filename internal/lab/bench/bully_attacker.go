package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"strings"
	"time"
)

// Attacker is `twinlab attacker`: it reads its orders, makes one attack, and writes the outcome.
// It has a process of its own. In the lab's, its thousands of goroutines would hold up
// the others' clients and the wire that carries the link, and that would be timed as the server's delay.
type Attacker struct{}

type orders struct {
	Attack                         string
	Scale                          float64
	Duration, Patience             time.Duration
	IMAP, IMAPS, POP3, Sieve, LMTP string
}

type attackResult struct {
	Answers   map[string]int // by status and code
	OwnerTook time.Duration  // to log in, if the attack is on a name
	Failure   string
	Wrong     bool // the failure is the server's
}

// Run is called by kong.
func (Attacker) Run(ctx context.Context) error {
	debug.SetGCPercent(800) // or it would attack less
	g := &gang{attackResult: attackResult{Answers: map[string]int{}}}
	if err := json.NewDecoder(os.Stdin).Decode(&g.orders); err != nil {
		return err
	}
	a, err := attackNamed(g.Attack)
	if err != nil {
		return err
	}
	if err := g.attack(ctx, a); err != nil {
		g.Failure, g.Wrong = strings.TrimPrefix(err.Error(), errWrong.Error()+": "), errors.Is(err, errWrong)
	}
	return json.NewEncoder(os.Stdout).Encode(g.attackResult)
}

func allAttacks() []attack { return slices.Concat(attacks, moreAttacks, reviewAttacks) }

func attackNamed(name string) (attack, error) {
	for _, a := range allAttacks() {
		if a.name == name {
			return a, nil
		}
	}
	return attack{}, fmt.Errorf("there is no attack called %q", name)
}

// carryOut returns once the attacker has hung up.
func (o orders) carryOut(ctx context.Context) (got attackResult, _ error) {
	self, selfErr := os.Executable()
	text, textErr := json.Marshal(o)
	if err := errors.Join(selfErr, textErr); err != nil {
		return got, err
	}
	attacker := exec.CommandContext(ctx, self, "attacker")
	attacker.Stdin, attacker.Stderr = bytes.NewReader(text), os.Stderr
	text, err := attacker.Output()
	if err == nil {
		err = json.Unmarshal(text, &got)
	}
	switch {
	case err != nil:
		return got, fmt.Errorf("the attacker's process: %w", err)
	case got.Wrong:
		return got, fmt.Errorf("%w: %s", errWrong, got.Failure)
	case got.Failure != "":
		return got, errors.New(got.Failure)
	}
	return got, nil
}

// judge wants the answers to be clear, and those that the attack expects.
func (o attackResult) judge(a attack, took time.Duration, f *figures) (problems error) {
	if o.OwnerTook > 0 {
		f.add("owner_login_ms", milliseconds(o.OwnerTook))
	}
	for _, answer := range slices.Sorted(maps.Keys(o.Answers)) {
		f.add("got_"+strings.ToLower(strings.NewReplacer(" [", "_", "]", "").Replace(answer)), o.Answers[answer])
		if !slices.Contains([]string{"OK", "NO [LIMIT]", "NO [OVERQUOTA]", denied}, answer) {
			problems = errors.Join(problems, fmt.Errorf("%w: the attacker was told %s", errWrong, answer))
		}
	}
	if a.expects != "" && o.Answers[a.expects] == 0 {
		problems = errors.Join(problems, fmt.Errorf("%w: the attacker was never told %s", errWrong, a.expects))
	}
	if a.verdicts != nil && o.Answers[denied] > a.verdicts(took.Seconds()) {
		problems = errors.Join(problems, fmt.Errorf("%w: %d guesses were answered", errWrong, o.Answers[denied]))
	}
	return problems
}
