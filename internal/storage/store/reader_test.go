package store_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/store"
)

// useAtRandom reads and writes a few kinds of key, most of them rarely written, and returns all that it has read.
func useAtRandom(kv ledger.KV, seed uint64) (read []string) {
	dice := rand.New(rand.NewPCG(seed, 0))
	key := func(kinds int) []byte { return []byte{byte('a' + dice.IntN(kinds)), byte(dice.IntN(16))} }
	var scan func(depth int)
	scan = func(depth int) {
		from := key(4)
		kv.Scan(from, []byte{from[0] + 1}, func(k, v []byte) bool {
			read = append(read, fmt.Sprint(k, v), fmt.Sprint(kv.Get(key(4))))
			if depth == 0 {
				scan(1)
			}
			return dice.IntN(4) > 0
		})
	}
	for i := range 100 {
		switch n := dice.IntN(200); {
		case n < 4:
			kv.Set(key(1+n), []byte{byte(seed), byte(i)})
		case n < 8:
			kv.Delete(key(4))
		case n < 9:
			kind := key(4)[0]
			kv.DeleteRange([]byte{kind}, []byte{kind + 1})
		case n < 20:
			scan(0)
		default:
			read = append(read, fmt.Sprint(kv.Get(key(4))))
		}
	}
	return read
}

func TestAStepThatBorrowsAReaderSeesItsOwnWritesAndAllEarlierCommits(t *testing.T) {
	s := must.Get(store.Open(store.Options{FS: vfs.NewMem(), Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}))(t)
	defer s.Close()
	var models [4]memkv.KV
	for round := range uint64(200) {
		reader := s.NewReader()
		var steps []store.Step
		for i := range models {
			account, seed := s.Account(fmt.Sprint("u", i)), 4*round+uint64(i)
			account.Begin()
			account.Borrow(reader)
			got, want := useAtRandom(account, seed), useAtRandom(&models[i], seed)
			account.Return()
			if fmt.Sprint(got) != fmt.Sprint(want) {
				t.Errorf("seed %d: read %v, and not %v", seed, got, want)
			}
			steps = append(steps, store.Step{Keys: account})
		}
		reader.Close()
		must.Get(s.Commit(steps...))(t)
		if t.Failed() {
			return
		}
		if round%50 == 0 {
			must.Succeed(t, s.DB().Flush())
		}
	}
}

func TestAnAccountFindsTheFirstKeyOfAKindThatItHadNoneOf(t *testing.T) {
	s := openOn(t, vfs.NewMem())
	missOften := func(account *store.Account) {
		for i := range byte(20) {
			account.Begin()
			account.Get([]byte{'r', i})
			must.Get(account.Commit())(t)
		}
	}
	writer := s.Account("u")
	missOften(writer)
	writer.Set([]byte("rare"), []byte("found"))
	must.Get(writer.Commit())(t)
	for _, account := range []*store.Account{writer, s.Account("u")} {
		missOften(account)
		account.Begin()
		if string(account.Get([]byte("rare"))) != "found" {
			t.Error("it is missed")
		}
		must.Get(account.Commit())(t)
	}
}
