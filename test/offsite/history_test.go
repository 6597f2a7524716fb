package offsite_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/storage/snapshot"
)

// timeOf returns the time in a point's name, and that of its parent.
func timeOf(point string) (at, parent string) {
	fields := strings.Split(filepath.Base(point), "-")
	return fields[1], fields[2]
}

func TestDeletedMailLeavesWithTheHistory(t *testing.T) {
	t.Parallel()
	s := newSite(t, `keep_deleted = "0s"`)
	want := s.deliver(s.A, 0, 1000)
	s.deliver(s.A, 1, 400<<10, 400<<10) // in the same pack
	f := s.follow("--keep", "2s")
	s.awaitCopy(s.A, s.B)
	s.emptyInbox(s.A, 1)
	must.Await(t, "the deleted mail to be pruned", func() bool {
		_, size := s.objects("packs/*")
		return size < 100<<10
	})
	f.kill()
	s.burnDown("")
	s.restoreBoth()
	s.expectInbox(0, want)
}

func TestALongChainIsShortenedAndLosesNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	s.encrypt()
	f := s.follow()
	s.awaitCopy(s.A, s.B)
	s.do(s.A, "account", "remove", pair.User(1))
	var want [][]byte
	for range 66 {
		want = append(want, s.deliver(s.A, 0, 1000)...)
		s.awaitCopy(s.A)
	}
	must.Await(t, "catalogs to be merged", func() bool {
		merged, _ := s.objects("catalogs/*-1-64-*")
		return merged != nil
	})
	f.kill()
	points, _ := s.objects("points/a-*")
	_, parent := timeOf(points[64])
	if base, _ := timeOf(points[0]); parent != base {
		t.Fatalf("%s doesn't stand for the points before it", points[64])
	}
	replaced, _ := s.objects("catalogs/*-[2-9]-[2-9]-*")
	for _, path := range slices.Concat(points[1:64], replaced) {
		must.Succeed(t, os.Remove(path))
	}

	s.emptyInbox(s.A, 0)
	says(t, s.read(s.A, "restore", "account", s.target, pair.User(0)), "66 messages restored")
	s.burnDown("")
	s.read(s.A, "restore", "server", s.target)
	says(t, s.do(s.A, "account", "list", "--removed"), pair.User(1))
	must.Succeed(t, s.A.Wipe())
	s.restoreBoth()
	s.expectInbox(0, want)
}

func TestDamageIsFoundAndMended(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"packs/*", "parts/*", "catalogs/*", "points/*-base-*"} {
		t.Run(filepath.Dir(kind), func(t *testing.T) {
			t.Parallel()
			s := newSite(t, "")
			s.encrypt()
			want := s.deliver(s.A, 0, 1000, 2000)
			s.follow()
			s.awaitCopy(s.A, s.B)
			says(t, s.do(s.A, "backup", "--check", s.target), "as they were written")
			paths, _ := s.objects(kind)
			for _, path := range paths {
				data := must.Get(os.ReadFile(path))(t)
				data[len(data)-1] ^= 1
				must.Succeed(t, os.WriteFile(path, data, 0o600))
			}
			s.refuses("is damaged", s.A, "backup", "--check", s.target)
			must.Eventually(t, func() error {
				_, err := s.run(s.A, append([]string{"backup", "--check", s.target}, s.reading...)...)
				return err
			})
			s.awaitCopy(s.A, s.B)
			points, _ := s.objects("points/a-*")
			mended, _ := timeOf(points[len(points)-1])
			s.emptyInbox(s.A, 0)
			s.read(s.A, "restore", "account", "--at", mended, s.target, pair.User(0))
			s.expectInbox(0, want)
		})
	}
}

func TestMailThatIsLostOnBothDisksIsRepaired(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	want := s.deliver(s.A, 0, 1000, 2000)
	s.follow()
	s.awaitCopy(s.A, s.B)
	must.Succeed(t, s.Stop())
	for _, side := range s.Servers() {
		for _, segment := range must.Get(filepath.Glob(side.Data + "/bodies/*.seg"))(t) {
			must.Succeed(t, os.Remove(segment))
		}
	}
	pairtest.Link(t, s.Pair)
	must.Await(t, "the loss", func() bool {
		p, _ := statusOf(s.A)
		return p.Sides[0].LostBodies == 2 && p.Sides[1].LostBodies == 2
	})
	s.awaitCopy(s.A, s.B)
	must.Eventually(t, func() error {
		out, err := s.run(s.A, "restore", "account", s.target, pair.User(0))
		if !strings.Contains(out, "2 messages that neither disk had") {
			return errors.New(out)
		}
		return err
	})
	s.do(s.A, "verify")
	s.expectInbox(0, want)
}

func TestATargetThatIsEmptiedIsFilledAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	want := s.deliver(s.A, 0, 1000)
	s.follow()
	s.awaitCopy(s.A, s.B)
	for _, dir := range []string{"packs", "catalogs", "parts", "points", "notes"} {
		must.Succeed(t, os.Rename(filepath.Join(s.target, dir), filepath.Join(t.TempDir(), dir)))
	}
	must.Await(t, "new bases", func() bool {
		a, _ := s.objects("points/a-*-base-*")
		b, _ := s.objects("points/b-*-base-*")
		return a != nil && b != nil
	})
	s.burnDown("")
	s.restoreBoth()
	s.expectInbox(0, want)
}

func TestANewKeyReadsAllFromThenOnAndTheOldOneWhatCameBefore(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	want := s.deliver(s.A, 0, 1000)
	var readings [][]string
	for range 2 {
		s.encrypt()
		f := s.follow()
		s.awaitCopy(s.A, s.B)
		s.awaitCopy(s.A, s.B) // the first may have been the last follower's word
		f.kill()
		readings = append(readings, append(s.reading, "--at", time.Now().Format(time.RFC3339Nano)))
	}
	id, paths := sha256.Sum256(s.imap(s.A, 0, "EXAMINE INBOX", "FETCH 1 BODY.PEEK[]")[1].Messages()[0].Body), must.Get(filepath.Glob(s.target+"/p*/*"))(t)
	for _, path := range paths {
		data := must.Get(os.ReadFile(path))(t)
		if bytes.Contains(data, id[:]) || !bytes.Contains(data, []byte("age-encryption.org")) {
			t.Errorf("%s is not encrypted", path)
		}
	}
	for _, s.reading = range readings {
		s.emptyInbox(s.A, 0)
		s.read(s.A, "restore", "account", s.target, pair.User(0))
		s.expectInbox(0, want)
	}
}

// Bug K60.
func TestDamageThatNobodyMendsCostsOnlyTheMailThatItTouches(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	s.encrypt()
	want := s.deliver(s.A, 0, 200<<10, 200<<10, 200<<10)
	s.awaitLink()
	f := s.follow()
	s.awaitCopy(s.A, s.B)
	f.kill()
	spoil := func(pattern string) {
		paths, _ := s.objects(pattern)
		data := must.Get(os.ReadFile(paths[0]))(t)
		data[len(data)/2] ^= 1
		must.Succeed(t, os.WriteFile(paths[0], data, 0o600))
		s.refuses("is damaged", s.A, "backup", "--check", s.target)
	}
	spoil("catalogs/*")
	s.emptyInbox(s.A, 0)
	s.read(s.A, "restore", "account", s.target, pair.User(0))
	s.expectInbox(0, want)

	must.Succeed(t, os.RemoveAll(s.target))
	f = s.follow()
	s.awaitCopy(s.A, s.B)
	f.kill()
	spoil("packs/*")
	s.burnDown("")
	s.refuses("lacks 1 message,", s.A, append([]string{"restore", "server", s.target}, s.reading...)...)
}

// Bug K77.
func TestTheAccountFilesOutliveThePointsThatFirstHadThem(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	want := s.deliver(s.A, 0, 1000)
	s.do(s.A, "account", "remove", pair.User(1)) // which two files record, with the same bytes
	must.Await(t, "the second of them", func() bool {
		text, _ := os.ReadFile(s.A.Witness + ".history")
		return bytes.Equal(text, must.Get(os.ReadFile(s.Accounts+".history"))(t))
	})
	f := s.follow("--keep", "1s")
	for range 3 {
		s.awaitPruning()
	}
	f.kill()
	s.burnDown("")
	s.restoreBoth()
	s.expectInbox(0, want)
}

// awaitPruning returns once all points that there are by now have gone.
func (s *site) awaitPruning() {
	s.awaitCopy(s.A, s.B)
	points, _ := s.objects("points/*")
	must.Await(s.t, "pruning", func() bool {
		left, _ := s.objects("points/*")
		return !slices.ContainsFunc(points, func(p string) bool { return slices.Contains(left, p) })
	})
}

// Bug K77.
func TestALostAccountFileCostsNoMail(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	want, accounts := s.deliver(s.A, 0, 1000), must.Get(os.ReadFile(s.Accounts))(t)
	f := s.follow()
	s.awaitCopy(s.A, s.B)
	f.kill()
	parts, _ := s.objects("parts/*")
	for _, path := range parts {
		if bytes.Equal(must.Get(os.ReadFile(path))(t), snapshot.Compress(accounts)) {
			must.Succeed(t, os.Remove(path))
		}
	}
	s.burnDown("")
	for _, side := range s.Servers() {
		s.refuses("but not the account files", side, "restore", "server", s.target)
		must.Succeed(t, os.WriteFile(filepath.Join(side.Dir, "accounts"), accounts, 0o600))
	}
	pairtest.Link(t, s.Pair)
	s.expectInbox(0, want)
}
