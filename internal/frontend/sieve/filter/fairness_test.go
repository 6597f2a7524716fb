package filter

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// slowly is a delivery whose script takes so long.
type slowly struct {
	backend.Body
	backend.Lookups
	takes time.Duration
}

func (slowly) Size() int64 { return 0 }

func (s slowly) HasFolder(string, string) bool {
	time.Sleep(s.takes)
	return true
}

func TestAnAccountRunsOnlyAFewScriptsAtOnce(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		f := must.Get(New(Options{Log: slog.New(slog.DiscardHandler), Fairness: fairness.NewPool(fairness.Limits{Cores: 3})}))(t)
		run := func(account string, takes time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := f.Run(ctx, backend.Case{
				Delivery: backend.Delivery{Account: account, Body: slowly{}}, Mail: strings.NewReader(""), Lookups: slowly{takes: takes},
				Script: mailbox.Note{Exists: true, Text: `require "mailbox"; if mailboxexists "x" { keep; }`},
			})
			return err
		}
		go run("bully", 4*time.Second)
		go run("bully", 4*time.Second)
		time.Sleep(time.Millisecond)
		if err := run("bully", 0); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a third didn't wait: %v", err)
		}
		must.Succeed(t, run("ann", 0))
		time.Sleep(time.Hour) // until the debts are forgotten
	})
}
