package iosched

import (
	"os"
	"testing"
	"time"
)

// neighbours returns servers that share a folder, and with nobody else. Their locks are apart, as those of processes would be.
func neighbours(t *testing.T, n int) (hosts []*host) {
	dir := t.TempDir()
	for range n {
		top, err := os.Open(dir)
		if err != nil {
			t.Fatal(err)
		}
		hosts = append(hosts, &host{top})
		t.Cleanup(hosts[len(hosts)-1].close)
	}
	return hosts
}

// patient is a line whose locks outlast any stall of the test's machine.
var patient = line{turnsLine.start, time.Hour}

func TestAHostsServersHaveTheirTurnsInOrder(t *testing.T) {
	h := neighbours(t, 3)
	first, second, third := h[0].take(patient), h[1].take(patient), h[2].take(patient)
	if first.isBehind() || !second.isBehind() || !third.isBehind() {
		t.Fatal("the first is not first")
	}
	first.drop()
	again := h[0].take(patient)
	if second.isBehind() || !third.isBehind() || !again.isBehind() {
		t.Fatal("the second is not next")
	}
	if h[1].close(); third.isBehind() {
		t.Fatal("a server that has died keeps its turn")
	}
}

func TestAFrozenServerLosesItsTurn(t *testing.T) {
	h, brief := neighbours(t, 2), line{turnsLine.start, 10 * time.Millisecond}
	h[0].take(brief)
	for next, began := h[1].take(brief), time.Now(); next.isBehind(); time.Sleep(glance) {
		if time.Since(began) > time.Minute {
			t.Fatal("it still has it")
		}
	}
}

func TestANeighboursClientsAreSeenAndAreNoTurn(t *testing.T) {
	h, clients := neighbours(t, 2), line{clientsLine.start, time.Hour}
	client := h[0].take(clients)
	if !h[1].hasAny(clients, now()) || h[1].take(patient).isBehind() {
		t.Error("a client was missed, or taken for background work")
	}
	if client.drop(); h[1].hasAny(clients, now()) {
		t.Error("a client that is done still counts")
	}
}

func TestTwoFoldersOfAFileSystemShareAQueue(t *testing.T) {
	a, b := openHost(t.TempDir()), openHost(t.TempDir())
	defer a.close()
	defer b.close()
	if a.top.Name() != b.top.Name() {
		t.Errorf("they queue at %s and at %s", a.top.Name(), b.top.Name())
	}
}
