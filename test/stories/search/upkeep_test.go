package search_test

import (
	"io"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/message"
	"twinbox.dev/twinbox/internal/node"
)

const (
	ann     = "team"
	indexes = "/data/search"
	// settling is long enough for a small account's index to follow its mail.
	settling = 10 * time.Second
)

func deliver(r *rig.Rig, side int, text string) {
	r.T.Helper()
	r.Must(rig.Deliver(r.T.Context(), r.Sides[side].Node, ann, text))
}

// indexFiles returns those that have any bytes.
func indexFiles(r *rig.Rig, side int) (files []string) {
	disk := r.Sides[side].FS
	dirs, _ := disk.List(indexes)
	for _, dir := range dirs {
		for _, name := range must.Get(disk.List(path.Join(indexes, dir)))(r.T) {
			files = append(files, path.Join(indexes, dir, name))
		}
	}
	slices.Sort(files)
	return slices.DeleteFunc(files, func(name string) bool { return must.Get(disk.Stat(name))(r.T).Size() == 0 })
}

var fruit = []string{"APRICOT", "BILBERRY", "CLEMENTINE", "DAMSON"}

// wantStored checks which of the fruit are in side b's index.
func wantStored(r *rig.Rig, when string, want ...string) {
	r.T.Helper()
	var all strings.Builder
	for _, name := range indexFiles(r, b) {
		file := must.Get(r.Sides[b].FS.Open(name))(r.T)
		must.Get(io.Copy(&all, file))(r.T)
		r.Must(file.Close())
	}
	got := slices.DeleteFunc(slices.Clone(fruit), func(word string) bool { return !strings.Contains(all.String(), word) })
	if !slices.Equal(got, want) {
		r.T.Fatalf("%s, the index has %v; want %v", when, got, want)
	}
}

func wantFound(r *rig.Rig, c *rig.Client, key, uids string) {
	r.T.Helper()
	if got := c.Answer("UID SEARCH " + key); !strings.Contains(got, strings.TrimSpace("* SEARCH "+uids)+"\r\n") {
		r.T.Fatalf("%s gets %q; want %q", key, got, uids)
	}
}

// begin starts a pair with three of the fruit, and has side b index them.
func begin(r *rig.Rig) *rig.Client {
	r.Pair()
	for _, word := range fruit[:3] {
		deliver(r, a, "Subject: fruit\r\n\r\n"+strings.ToLower(word))
	}
	time.Sleep(settling)
	wantStored(r, "before any search")
	c := r.LoginAt(b, ann)
	wantFound(r, c, "BODY berry", "2")
	time.Sleep(settling)
	wantStored(r, "after a search", fruit[:3]...)
	return c
}

func expungeFirst(r *rig.Rig) { rig.RunCommands(r, a, ann, `STORE 1 +FLAGS \Deleted`, "EXPUNGE") }

func TestASearchOpensNoBodyThatIsRuledOut(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		owner := begin(r)
		rig.RunCommands(r, b, ann, "SETACL INBOX guest lr")
		guest := rig.RunCommands(r, b, "guest", "EXAMINE "+rig.Teams+"INBOX")
		var reads atomic.Int64
		r.Inject(func(side int, op errorfs.Op) error {
			if side == b && rig.Reads(rig.Bodies)(op) {
				reads.Add(1)
			}
			return nil
		})
		for _, c := range []*rig.Client{owner, guest} {
			wantFound(r, c, "OR OR BODY fruit TEXT melon OR HEADER X-Note melon FROM fruit", "")
			wantFound(r, c, "NOT TEXT melon", "1 2 3")
			r.Must(c.Do("SORT (ARRIVAL) UTF-8 TEXT melon"))
		}
		spared := reads.Load()
		wantFound(r, guest, "BODY men", "3")
		if spared != 0 || reads.Load() == 0 {
			t.Errorf("bodies were read %d times with no match, and %d with one", spared, reads.Load())
		}
	})
}

func TestNewMailIsFoundAtOnceAndIndexedUnasked(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		begin(r)
		r.Restart(b, r.Sides[b].FS)
		time.Sleep(settling)
		deliver(r, a, "\r\n"+strings.Repeat("damson\r\n", 150_000))
		time.Sleep(settling)
		wantStored(r, "after a megabyte", fruit...)
		deliver(r, a, "\r\nelderberry")
		wantFound(r, r.LoginAt(b, ann), "BODY berry", "2 5")
	})
}

func TestWordsLeaveTheDiskWithTheirMail(t *testing.T) {
	t.Parallel()
	for name, remove := range map[string]func(*rig.Rig){
		"expunged": expungeFirst,
		"just before a restart": func(r *rig.Rig) {
			expungeFirst(r)
			r.Restart(b, r.Sides[b].FS)
		},
		"while apart": func(r *rig.Rig) {
			r.Part()
			expungeFirst(r)
			r.Rejoin()
		},
		"while apart, and outweighed by new mail": func(r *rig.Rig) {
			r.Part()
			expungeFirst(r)
			deliver(r, a, "\r\n"+strings.Repeat("more ", 100))
			r.Rejoin()
		},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				begin(r)
				remove(r)
				time.Sleep(settling)
				wantStored(r, "afterwards", fruit[1:3]...)
			})
		})
	}
}

func TestTheIndexGoesWithItsAccountOrWhenTurnedOff(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*rig.Rig){
		"erased or moved": func(r *rig.Rig) { r.Must(r.Sides[b].Install(r.T.Context(), ann, rig.VacateAccount)) },
		"turned off": func(r *rig.Rig) {
			r.Tweak = func(o *node.Options) { o.NoSearchIndex = true }
			r.Restart(b, r.Sides[b].FS)
			wantFound(r, r.LoginAt(b, ann), "BODY berry", "2")
		},
	} {
		rig.Story(t, func(r *rig.Rig) {
			begin(r)
			end(r)
			time.Sleep(settling)
			if left := indexFiles(r, b); len(left) > 0 {
				t.Errorf("%s: it has left %v", name, left)
			}
		})
	}
}

func TestADamagedOrMissingIndexIsMadeAgain(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		c := begin(r)
		words := func() string { return r.Files(r.Sides[b].FS, path.Dir(indexFiles(r, b)[0])+"/*.words")[0] }
		for _, harm := range []func(){
			func() { r.Spoil(r.Sides[b].FS, words(), rig.FlipAt(1)) },
			func() { r.Must(r.Sides[b].FS.RemoveAll(indexes)) },
		} {
			old := words()
			harm()
			wantFound(r, c, "BODY apricot", "1")
			time.Sleep(settling)
			wantStored(r, "afterwards", fruit[:3]...)
			if words() == old {
				t.Error("the file is the same")
			}
		}
	})
}

func TestOnAFullDiskSearchesWorkAndWordsStillLeave(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		c := begin(r)
		r.Inject(func(_ int, op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && strings.HasPrefix(op.Path, indexes) {
				return syscall.ENOSPC
			}
			return nil
		})
		expungeFirst(r)
		time.Sleep(settling)
		wantStored(r, "with no room")
		wantFound(r, c, "BODY berry", "2")
		time.Sleep(settling)
		r.Fault.Store(nil)
		time.Sleep(time.Minute)
		wantStored(r, "with room again", fruit[1:3]...)
	})
}

func TestAnIndexThatHangsHoldsUpNoDelivery(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		begin(r)
		cured := make(chan struct{})
		defer close(cured)
		r.Inject(func(_ int, op errorfs.Op) error {
			if strings.HasPrefix(op.Path, indexes) {
				<-cured
			}
			return nil
		})
		expungeFirst(r)
		r.KeepsTheLink(func() {
			time.Sleep(settling)
			r.Promptly("a delivery", func() error { return r.Send(b, ann, "more", 100) })
		})
		if r.Sides[b].SearchStats().Pending != 1 {
			t.Error("nothing hangs")
		}
	})
}

func TestANearlyFullDiskGetsNoIndex(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Fill(r)
		for _, side := range []int{a, b} {
			wantFound(r, r.LoginAt(side, rig.AccountAt(b)), "BODY watermelon", "")
		}
		time.Sleep(time.Minute)
		if onA, onB := indexFiles(r, a), indexFiles(r, b); len(onA) == 0 || len(onB) > 0 {
			t.Errorf("the side with room has %v, and the full one %v", onA, onB)
		}
	})
}

func TestIndexingWaitsForACatchUp(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		deliver(r, b, "\r\napricot")
		r.Part()
		r.Letters("other", 20, 50<<10)
		r.Wire.Limit(200 << 10)
		r.Rejoin()
		wantFound(r, r.LoginAt(b, ann), "BODY apricot", "1")
		time.Sleep(time.Second)
		if !r.Sides[b].CatchingUp() {
			t.Fatal("the catch-up is over too soon")
		}
		wantStored(r, "during it")
		r.Settle()
		time.Sleep(time.Second)
		wantStored(r, "after it", fruit[0])
	})
}

// A large folder's UIDs are saved beside the words, and are out of date or damaged by the next start.
func TestALargeFolderIsSearchedRightlyAfterARestart(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		c := begin(r)
		for range 10 {
			r.Must(c.Do("COPY 1:* INBOX"))
		}
		expungeFirst(r)
		time.Sleep(settling)
		saved := r.Files(r.Sides[b].FS, path.Dir(indexFiles(r, b)[0])+"/*.uids")[0]
		berry := message.NewPattern("berry")
		want := scan(r, b, "INBOX", key{matches: func(m *message.Message) bool { return must.Value(m.BodyContains(berry)) }})
		for i, change := range []func(){
			func() { r.Must(c.Do(`STORE 5 +FLAGS \Seen`)) },
			func() { r.Spoil(r.Sides[b].FS, saved, rig.FlipAt(50)) },
			func() { r.Must(c.Do(`STORE 1:* +FLAGS.SILENT \Flagged`)) },
		} {
			change()
			r.Restart(b, r.Sides[b].FS)
			c = r.LoginAt(b, ann)
			wantFound(r, c, "BODY berry", strings.TrimPrefix(want, "* SEARCH "))
			if n := r.Sides[b].SearchStats().RuledOut; n != 2047 {
				t.Errorf("after change %d, the index ruled out %d messages", i, n)
			}
			time.Sleep(settling)
		}
	})
}

// shrinking is a disk whose data folder has so many bytes free.
type shrinking struct {
	vfs.FS
	free *atomic.Int64
}

func (s shrinking) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	if free := s.free.Load(); free > 0 && dir == path.Dir(indexes) {
		return vfs.DiskUsage{AvailBytes: uint64(free)}, nil
	}
	return s.FS.GetDiskUsage(dir)
}

func TestIndexesLeaveRoomForMetadata(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		var free atomic.Int64
		r.Tweak = func(o *node.Options) { o.FS = shrinking{o.FS, &free} }
		c := begin(r)
		size := r.Sides[b].SearchStats().Bytes
		free.Store(size)
		deliver(r, a, "\r\ndamson")
		wantFound(r, c, "BODY damson", "4")
		time.Sleep(time.Minute)
		wantStored(r, "with as much free as it takes", fruit[:3]...)
		free.Store(size / 3)
		time.Sleep(time.Minute)
		wantStored(r, "with a third of that")
	})
}

func TestAStartDoesNotGoThroughTheIndexes(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		begin(r)
		r.Inject(func(_ int, op errorfs.Op) error {
			if strings.HasPrefix(op.Path, indexes) {
				t.Errorf("it has waited for %s", op.Path)
			}
			return nil
		})
		r.Restart(b, r.Sides[b].FS)
	})
}
