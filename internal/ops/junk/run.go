package junk

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// A filter that hangs up on a call may die on that message, or for a while on any. Only other calls can
// tell which. So such a call is put aside, and its failure counts only if another has been answered since its last.

var (
	// errAway marks a failure that would meet any call.
	errAway       = errors.New("the filter is away")
	errUnanswered = errors.New("the filter is there, but gave no answer")
)

// attempt is a call that has yet to be made.
type attempt struct {
	call
	account, key string
	tries        int
	pause        time.Duration
	due          time.Time // once it has been put aside
	answered     int       // Hook.answered, at that time
}

func (a *attempt) nextPause() time.Duration {
	a.pause = min(max(2*a.pause, firstPause), lastPause)
	return a.pause
}

// Run makes the calls, one at a time and in order, until ctx ends.
func (h *Hook) Run(ctx context.Context) {
	for {
		aside := map[string]*attempt{} // by content
		for _, file := range h.due() {
			if h.send(ctx, file.Name(), aside); ctx.Err() != nil {
				return
			}
		}
		rest := lastPause
		for _, a := range aside {
			rest = min(rest, max(time.Until(a.due), firstPause))
		}
		select {
		case <-h.wake:
		case <-time.After(rest):
		case <-ctx.Done():
			return
		}
	}
}

// send makes the calls of a file, and deletes it once none is left. None overtakes one about the same message, as the last word counts.
func (h *Hook) send(ctx context.Context, name string, aside map[string]*attempt) {
	path := filepath.Join(h.Dir, name)
	left, begun := h.begun[name]
	if !begun {
		text, err := os.ReadFile(path)
		if errors.Is(err, os.ErrNotExist) {
			return
		} else if err != nil {
			h.warn("can't read a call that waits for the Junk hook", err)
			return
		}
		left = h.attempts(name, text)
	}
	left = slices.DeleteFunc(left, func(a *attempt) bool {
		if ctx.Err() != nil || aside[string(a.Content)] != nil {
			return false
		}
		if time.Now().After(a.due) && h.keepCalling(ctx, a) {
			return true
		}
		aside[string(a.Content)] = a
		return false
	})
	if len(left) > 0 {
		h.begun[name] = left
		return
	}
	delete(h.begun, name)
	h.remove(path)
}

func (h *Hook) attempts(name string, text []byte) (all []*attempt) {
	var n note
	if err := json.Unmarshal(text, &n); err != nil {
		h.warn("dropping a damaged call for the Junk hook", err)
	}
	for i, c := range n.Calls {
		all = append(all, &attempt{call: c, account: n.Account, key: fmt.Sprint(name, "-", i)})
	}
	return all
}

func (h *Hook) remove(path string) {
	info, err := os.Stat(path)
	if err == nil {
		err = os.Remove(path)
	}
	if err != nil {
		h.warn("the Junk hook will hear of a move again", err)
		return
	}
	h.waiting.Add(-blocks(info.Size()))
}

// keepCalling reports whether the call is over.
func (h *Hook) keepCalling(ctx context.Context, a *attempt) bool {
	address := h.url(a.Spam)
	for address != "" {
		err := h.post(ctx, a.account, a.call, a.key)
		switch {
		case err == nil:
			h.answered[address]++
			return true
		case ctx.Err() != nil:
			return false
		case errors.Is(err, errAway), errors.Is(err, replica.ErrApart),
			errors.Is(err, errUnanswered) && (a.due.IsZero() || a.answered == h.answered[address]):
			h.warn("can't call the Junk hook, and will try again", err)
		default:
			a.tries++
		}
		if a.tries == maxTries {
			h.Log.Warn("gave up a call to the Junk hook", "account", a.account, "key", a.key, "error", err)
			return true
		}
		if errors.Is(err, errUnanswered) {
			a.due, a.answered = time.Now().Add(a.nextPause()), h.answered[address]
			return false
		}
		sleep.For(ctx, a.nextPause())
	}
	return true
}
