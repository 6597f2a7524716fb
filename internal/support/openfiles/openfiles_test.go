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
