package durability_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
)

// reserve is that of a smallDisk.
const reserve = 32 << 20

// smallDisk has as much free space as a story says.
type smallDisk struct {
	vfs.FS
	free *atomic.Uint64
}

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const size = 8 * reserve
	return vfs.DiskUsage{TotalBytes: size, AvailBytes: d.free.Load(), UsedBytes: size - d.free.Load()}, nil
}

// onASmallDisk gives b one, with 1,024 messages in u0's INBOX. It returns what sets its free space.
func onASmallDisk(r *rig.Rig) (_ *rig.Client, leave func(bytes uint64)) {
	var free atomic.Uint64
	free.Store(8 * reserve)
	r.Tweak = func(o *node.Options) {
		if o.Side == mailbox.B {
			o.FS = smallDisk{o.FS, &free}
		}
	}
	r.Pair()
	c := r.LoginAt(b, "u0")
	r.Must(c.Do("APPEND INBOX {1+}\r\nx"))
	r.Must(c.Do("NOOP"))
	double(r, c, 10)
	return c, func(bytes uint64) {
		free.Store(bytes)
		time.Sleep(2 * time.Second)
	}
}

func double(r *rig.Rig, c *rig.Client, times int) {
	for range times {
		r.Must(c.Do("COPY 1:* INBOX"))
		r.Must(c.Do("NOOP"))
	}
}

// spend has another user of b's write 60 KiB of metadata, unless that is refused.
func spend(r *rig.Rig, n int) {
	_ = r.Sides[b].PutScript(r.T.Context(), "u2", "s", fmt.Sprint("# ", n, strings.Repeat("x", 60<<10)))
}

func isFull(err error) bool { return err != nil && strings.Contains(err.Error(), "the disk is full") }

// Bugs LX6 and LX7.
func TestChangesLeaveTheEndOfTheReserveForDeletions(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]func(n int) string{
		"COPY":          func(int) string { return "COPY 1:50 Archive" },
		"COPY to Trash": func(int) string { return "COPY 1:50 Trash" },
		"MOVE":          func(int) string { return "MOVE 1:20 Archive" },
		"STORE":         func(n int) string { return fmt.Sprintf("STORE 1:50 FLAGS.SILENT (k%d)", n) },
		"CREATE":        func(n int) string { return fmt.Sprintf("CREATE %0200d", n) },
	} {
		for _, apart := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", apart ", apart), func(t *testing.T) {
				t.Parallel()
				rig.Story(t, func(r *rig.Rig) {
					c, leave := onASmallDisk(r)
					r.Must(c.Do("CREATE Archive"))
					if apart {
						r.Part()
					}
					leave(reserve / 5)
					var err error
					for n := 0; err == nil && n < 50; n++ {
						err = c.Do(command(n))
						spend(r, n)
					}
					if !isFull(err) {
						t.Fatalf("with a fifth of the reserve left, the last command got %v", err)
					}
					r.Wire.Repair()
					r.AwaitLink()
					r.Must(c.Do(`STORE 1:10 +FLAGS.SILENT (\Deleted)`))
					r.Must(c.Do("EXPUNGE"))
					r.Must(c.Do("DELETE Archive"))
					leave(reserve)
					r.Must(c.Do("COPY 1:10 Junk"))
				})
			})
		}
	}
}

// Bug LX7.
func TestALargeCopyIsRefusedUnlessAllOfItFits(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		c, leave := onASmallDisk(r)
		double(r, c, 3)
		leave(reserve/8*7 + 1<<20)
		for range 2 { // what it had claimed is given back
			if err := c.Do("COPY 1:* Junk"); !isFull(err) {
				t.Fatalf("a COPY that does not fit got %v", err)
			}
			r.Must(c.Do("COPY 1:500 Drafts"))
		}
		r.Must(c.Do("COPY 1:* Trash"))
		r.Must(c.Do("MOVE 1:500 Trash"))
		r.Must(c.Do("SELECT Junk"))
		if c.Do("FETCH 1 UID") == nil {
			t.Error("a COPY that was refused has left copies")
		}
	})
}

// Bug GX2.
func TestNothingIsDeletedBehindACopyThatFoundNoRoom(t *testing.T) {
	t.Parallel()
	const mark = `STORE 1:5 +FLAGS.SILENT (\Deleted)`
	for name, behind := range map[string][]string{
		"EXPUNGE":         {mark, "EXPUNGE"},
		"UID EXPUNGE":     {mark, "NOOP", "UID EXPUNGE 1:*", "UID EXPUNGE 1:*"},
		"CLOSE":           {mark, "CLOSE"},
		"DELETE":          {"DELETE Junk"}, // Bug CV11.
		"the marks alone": {mark, `STORE 6 FLAGS (\Deleted)`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				c, leave := onASmallDisk(r)
				r.Must(c.Do(`STORE 7 +FLAGS.SILENT (\Deleted)`))
				leave(reserve / 5)
				for n := range 50 {
					spend(r, n)
				}
				fmt.Fprintf(c, "t COPY 1:7 Junk\r\nt %s\r\n", strings.Join(behind, "\r\nt "))
				for _, command := range append([]string{"COPY"}, behind...) {
					if err := c.Await("t ", "OK"); isFull(err) == (command == "NOOP") {
						t.Errorf("%s got %v", command, err)
					}
				}
				if got := c.Answer("SEARCH DELETED"); !strings.Contains(got, "* SEARCH 7\r\n") {
					t.Errorf("the marked mail is %q", got)
				}
				// A client that has waited for the refusal means it.
				if err := c.Do("COPY 1:7 Junk"); !isFull(err) {
					t.Errorf("the COPY got %v", err)
				}
				r.Must(c.Do(mark))
				r.Must(c.Do("EXPUNGE"))
			})
		})
	}
}

// Bug OG5.
func TestNothingIsDeletedBehindARefusalThatItsClientHasNotWaitedFor(t *testing.T) {
	t.Parallel()
	for name, ahead := range map[string][]string{
		"a COPY":              {"COPY 1:7 Junk"},
		"a COPY and a SELECT": {"COPY 1:7 Junk", "SELECT INBOX"},
		"a CREATE and a COPY": {"CREATE New", "COPY 1:7 New"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				c, leave := onASmallDisk(r)
				leave(reserve / 5)
				for n := range 50 {
					spend(r, n)
				}
				go func() {
					for _, command := range append(ahead, `STORE 1:7 +FLAGS.SILENT (\Deleted)`) {
						fmt.Fprintf(c, "t %s\r\n", command)
						time.Sleep(300 * time.Millisecond)
					}
				}()
				for range ahead {
					_ = c.Await("t ", "OK")
				}
				if err := c.Await("t ", "OK"); !isFull(err) {
					t.Errorf("the STORE got %v", err)
				}
				time.Sleep(time.Second)
			})
		})
	}
}

// Bug LX6.
func TestDeletionsThatThePeerLacksLeaveRoomForACatchUp(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		c, leave := onASmallDisk(r)
		double(r, c, 3)
		r.Must(r.Send(b, "u1", "large", 1000))
		r.Settle()
		r.Part()
		r.Must(c.Do(`STORE 1:* +FLAGS.SILENT (\Deleted)`))
		leave(reserve / 10)
		if err := c.Do("EXPUNGE"); !isFull(err) {
			t.Fatalf("with a tenth of the reserve left, the EXPUNGE of 8,192 copies got %v", err)
		}
		r.Must(r.Mark(b, "u1", "large", mailbox.Deleted))
		r.Rejoin()
		r.Must(c.Do("EXPUNGE"))
	})
}

// Bug OG6.
func TestAFullSideTakesRightsAwayHoweverThatIsPut(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		_, leave := onASmallDisk(r)
		owner := rig.RunCommands(r, b, "u0", "SETACL INBOX team lrs")
		leave(reserve / 5)
		for n := range 50 {
			spend(r, n)
		}
		if err := owner.Do("SETACL INBOX team lrsw"); !isFull(err) {
			t.Errorf("a grant got %v", err)
		}
		r.Must(owner.Do("SETACL INBOX team l"))
	})
}
