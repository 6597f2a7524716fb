package openfiles

import "testing"

func takeAll(b *Budget, use Use) (n int) {
	for b.Take(use) != nil {
		n++
	}
	return n
}

func TestClientsLeaveFilesForEverythingElse(t *testing.T) {
	for limit, want := range map[int]int{1024: 500, 20_000: 19_000, 262_144: 250_000} {
		b := New(limit)
		clients, bodies, mtas := takeAll(b, Client), takeAll(b, Body), takeAll(b, MTA)
		left := limit - clients - bodies - mtas - b.Tables()
		if clients < want || min(bodies, mtas, left) < 64 {
			t.Errorf("of %d: %d clients, %d bodies, %d MTAs, and %d left", limit, clients, bodies, mtas, left)
		}
	}
}

func TestAFileIsGivenBackOnce(t *testing.T) {
	b := New(1024)
	release := b.Take(Client)
	takeAll(b, Client)
	release()
	release()
	if b.Room(Client) != 1 {
		t.Errorf("there is room for %d", b.Room(Client))
	}
}

// Bug N23.
func TestAGangOnAFullServerLeavesOthersAFile(t *testing.T) {
	b := New(20_000)
	takeAll(b, Client)
	var releases []func()
	for _, account := range "abcdefgh" {
		for release, err := b.TakeBody(string(account)); err == nil; release, err = b.TakeBody(string(account)) {
			releases = append(releases, release)
		}
	}
	_, err := b.TakeBody("other")
	if err != nil {
		t.Error(err)
	}
	for _, release := range releases {
		release()
		release()
	}
	if len(b.bodies) != 1 || b.Room(Body) != b.Reserve/8-1 {
		t.Errorf("afterwards %v hold files, and there is room for %d", b.bodies, b.Room(Body))
	}
}
