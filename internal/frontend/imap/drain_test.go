package imap_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/frontend/imap"
)

func TestADrainTakesItsTimeAndServesThoseWhoAreLeft(t *testing.T) {
	const few, more, perCore = 200, 500, 250
	s := startPair(t, imap.Limits{}).sides[0]
	var clients []*client
	for range few + more {
		clients = append(clients, s.login(t))
	}
	began := time.Now()
	s.Drain(t.Context(), time.Hour)
	least := (more - 1) * time.Second / time.Duration(perCore*runtime.GOMAXPROCS(0))
	if took := time.Since(began); took < least {
		t.Errorf("%d clients were sent away in %v", more, took)
	}
	isGone := func(c *client) bool {
		c.send("t NOOP")
		line, _ := c.read()
		return line != "t OK NOOP completed"
	}
	// A session that has just been told to end may answer one more command.
	if served := slices.DeleteFunc(slices.DeleteFunc(clients, isGone), isGone); len(served) != few {
		t.Errorf("%d clients are still served, want %d", len(served), few)
	}
}
