package chaos

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/pair"
)

const (
	backupName = "backup"
	roomyDisk  = "size=64g" // a tmpfs takes only the memory that its files need
)

// Disk is what a side comes back with after it has lost its own. The zero Disk is empty.
type Disk struct {
	// Machine says that the witness goes back in time too, so that only the peer can tell.
	Machine bool

	asOf    history.Time
	witness []byte
}

// Backup copies a side's disk, in place of any earlier copy.
func (l *Lab) Backup(side history.Side) (Disk, error) {
	s, disk := l.Server(side), Disk{asOf: l.record.Now()}
	resume := l.Pause(side)
	disk.witness, _ = os.ReadFile(s.Witness) // Dovecot has none
	return disk, errors.Join(s.Snapshot(backupName), resume())
}

// LoseDisk kills a side, and gives it another disk.
func (l *Lab) LoseDisk(side history.Side, disk Disk) Repair {
	s := l.Server(side)
	return l.inject(&history.Event{Fault: history.LoseDisk, Side: side, AsOf: disk.asOf, Lodged: l.hasLodged(side, disk)}, func() error {
		s.Kill()
		var err error
		if disk.Machine {
			err = errors.Join(os.RemoveAll(s.Witness), s.WipeStandIn())
		}
		if disk.Machine && disk.witness != nil {
			err = errors.Join(err, os.WriteFile(s.Witness, disk.witness, 0o600))
		}
		if disk.asOf == 0 {
			return errors.Join(err, s.Wipe())
		}
		return errors.Join(err, s.Restore(backupName))
	}, l.restart(side))
}

// Damage stores a message on both sides, and then overwrites part of it on one side's disk.
// Reread then finds out what that side serves.
func (l *Lab) Damage(ctx context.Context, side history.Side, account string) (Message, error) {
	// Noise doesn't compress, so it can be found without knowing the disk's format.
	noise := make([]byte, 96<<10)
	rand.Read(noise)
	noise = slices.DeleteFunc(noise, func(b byte) bool { return b == 0 || b == '\r' || b == '\n' })
	m := l.NewMessage()
	m.Bytes = slices.Concat(m.Bytes, noise, []byte("\r\n"))
	if err := errors.Join(l.Relay(ctx, side, account, probe, m), l.AwaitLink(ctx), l.AwaitSafe(ctx)); err != nil {
		return m, err
	}
	needle := noise[len(noise)-1024:][:16]
	damage := func() error { return overwrite(l.Server(side).Data, needle) }
	return m, l.inject(&history.Event{Fault: history.Damage, Side: side}, damage, infallible(func() {}))()
}

// Reread fetches the message that Damage returned.
func (l *Lab) Reread(side history.Side, account string, m Message) error {
	return l.Visit(side, account, func(s *Session) error {
		view, err := s.Look(probe)
		if err != nil {
			return err
		}
		return s.Fetch(EntryOf(view, m))
	})
}

// overwrite spoils needle in each file under dir that has it.
func overwrite(dir string, needle []byte) error {
	found := false
	err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		text, _ := os.ReadFile(path) // folders, and files that the server has just removed, hold nothing
		at := bytes.Index(text, needle)
		if at < 0 {
			return nil
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		found = true
		_, err = file.WriteAt(bytes.Repeat([]byte("X"), len(needle)), int64(at))
		return errors.Join(err, file.Close())
	})
	if err == nil && !found {
		return fmt.Errorf("no file in %s holds the body that was to be damaged", dir)
	}
	return err
}

// MountDisks gives each side's data a file system of its own, which Fill needs. It takes root.
// Call it before the pair starts, and unmount after the pair has ended.
func MountDisks(p *pair.Pair, config string) (unmount func(), err error) {
	var mounted []string
	unmount = func() {
		for _, disk := range mounted {
			_ = unix.Unmount(disk, unix.MNT_DETACH) // fails only if someone else has unmounted it
		}
	}
	for _, s := range p.Servers() {
		disk := filepath.Join(s.Dir, "disk")
		s.Data = filepath.Join(disk, "data")
		if err = errors.Join(os.MkdirAll(disk, 0o755), unix.Mount("tmpfs", disk, "tmpfs", 0, roomyDisk)); err == nil {
			mounted = append(mounted, disk)
			err = s.Configure(config)
		}
		if err != nil {
			unmount()
			return nil, fmt.Errorf("a disk that can fill up needs the right to mount a tmpfs: %w", err)
		}
	}
	return unmount, nil
}

// Fill shrinks a side's tmpfs to what it holds, or takes all that is free on its volume.
func (l *Lab) Fill(side history.Side) Repair {
	disk := filepath.Dir(l.Server(side).Data)
	if l.Server(side).Volume != nil {
		filler := filepath.Join(disk, "filler")
		return l.inject(&history.Event{Fault: history.BadDisk, Side: side},
			func() error { return takeAll(filler) }, func() error { return os.Remove(filler) })
	}
	resize := func(size string) error { return unix.Mount("", disk, "", unix.MS_REMOUNT, size) }
	return l.inject(&history.Event{Fault: history.BadDisk, Side: side}, func() error {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		return retry(ctx, func() error { // it fails if the server has written since we looked
			var stat unix.Statfs_t
			if err := unix.Statfs(disk, &stat); err != nil {
				return err
			}
			return resize(fmt.Sprint("nr_blocks=", stat.Blocks-stat.Bfree))
		})
	}, func() error { return resize(roomyDisk) })
}

// takeAll makes a file of all the free blocks. They are never written, so they cost the machine nothing.
func takeAll(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := unix.Fallocate(int(file.Fd()), 0, 0, 1<<40); err != unix.ENOSPC {
		return fmt.Errorf("filling the disk with %s did not run out of room: %v", path, err)
	}
	return nil
}

// KeepFull is Fill, with a program that takes whatever is freed afterwards.
func (l *Lab) KeepFull(side history.Side) Repair {
	hog, err := os.Create(filepath.Join(filepath.Dir(l.Server(side).Data), "hog"))
	if err != nil {
		return func() error { return err }
	}
	free := l.Fill(side)
	ctx, stop := context.WithCancel(context.Background())
	var hogging sync.WaitGroup
	hogging.Go(func() {
		for block := make([]byte, 1<<20); ctx.Err() == nil; {
			if _, err := hog.Write(block); err != nil {
				time.Sleep(50 * time.Microsecond)
			}
		}
	})
	return func() error {
		stop()
		hogging.Wait()
		return errors.Join(hog.Close(), os.Remove(hog.Name()), free())
	}
}
