package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/ops/runner"
)

// Only a side's own user can tell whether the side could start with a configuration. So the program tries each as that user.
// See journal/settings-on-trial.md.

const (
	trialPatience = 20 * time.Second
	// A failed trial is repeated after retryAfter. A host repeats a good one too, as the files that the settings name may change.
	retryAfter, recheckAfter = 2 * time.Second, 10 * time.Minute
)

// ForTrial parses a text that is to be the copy's configuration. It leaves out the mail, the key and the directory, which a trial must not need.
func (h Home) ForTrial(text []byte) (*config.Config, error) {
	c, err := config.Parse(h.Config(), text)
	if err != nil {
		return nil, err
	}
	c.Data, c.Directory = h.path("no-data"), config.Directory{Endpoints: []string{"unix://" + h.path("no-directory")}}
	c.Peer.KeyFile = h.authority() // any text that all may read will do
	return c, nil
}

// A refusal is a trial's "no". Any other error says nothing of the settings.
type refusal struct{ error }

// refusalOf returns the zero one for such an error.
func refusalOf(settings string, err error) healing.Refusal {
	if no, found := errors.AsType[refusal](err); found {
		return healing.Refusal{Settings: settings, Why: fmt.Sprintf("%.500s", strings.Join(strings.Fields(no.Error()), " "))}
	}
	return healing.Refusal{}
}

// A trial keeps its last outcome for retryAfter.
type trial struct {
	text    []byte
	at      time.Time
	outcome error
}

func (t *trial) run(ctx context.Context, r runner.Runner, as runner.Process, home Home, text []byte) error {
	if bytes.Equal(text, t.text) && time.Since(t.at) < retryAfter {
		return t.outcome
	}
	ctx, cancel := context.WithTimeout(ctx, trialPatience)
	defer cancel()
	var said strings.Builder
	cmd, err := r.Command(ctx, as, "host", "try", string(home))
	if err == nil {
		cmd.Stdin, cmd.Stderr, cmd.WaitDelay = bytes.NewReader(text), &said, time.Second
		err = cmd.Run()
	}
	if exit, ended := errors.AsType[*exec.ExitError](err); ended && exit.ExitCode() == 1 {
		err = refusal{errors.New(strings.TrimPrefix(strings.TrimSpace(said.String()), "twinbox: error: "))}
	} else if err != nil {
		err = fmt.Errorf("trying the settings: %w", err)
	}
	*t = trial{text, time.Now(), err}
	return err
}

// An examiner tries the fleet's settings whether or not the host has a side, so that no healing is the first to find a file missing.
type examiner struct {
	*machine
	as      runner.Process
	wake    bell
	verdict atomic.Pointer[verdict] // nil before the first
}

type verdict struct {
	taken   string
	refuses healing.Refusal
}

func (e *examiner) run(ctx context.Context) {
	var last trial
	for home := e.state.Home("trial"); e.wake.wait(ctx, lookEvery); {
		fleet := e.notices.Settings("")
		id, was := config.SettingsID(fleet, ""), e.verdict.Load()
		if !e.notices.Current() || was != nil && was.taken == id && time.Since(last.at) < recheckAfter {
			continue
		}
		text, err := render(e.host, home, place{Volume: e.host.Volumes[0]}, fleet)
		if err == nil {
			err = last.run(ctx, e.runner, e.as, home, text)
		}
		if no := refusalOf(id, err); err == nil {
			e.verdict.Store(&verdict{taken: id})
		} else if no.Why != "" {
			e.verdict.Store(&verdict{refuses: no})
		}
		e.changed.ring()
	}
}

// tell adds the last verdict to a report.
func (e *examiner) tell(r *healing.Report) {
	if v := e.verdict.Load(); v != nil {
		if r.Settings, r.Refuses = v.taken, v.refuses; v.taken == "" {
			r.Trouble = "no side could start here with the fleet's settings: " + v.refuses.Why
		}
	}
}
