package main

import (
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
	"twinbox.dev/twinbox/internal/storage/disk/disktest"
	"twinbox.dev/twinbox/internal/storage/volume"
)

// letterSize gives each message a segment of its own, so that a few reach every volume.
const letterSize = 2_200_000

// spreadPair is a pair whose side b has volumes.
type spreadPair struct {
	*pair.Pair
	t        *testing.T
	sent     int
	settings string // beside the volumes
	more     string // configuration for side b
}

func newSpreadPair(t *testing.T, volumes ...string) *spreadPair {
	t.Parallel()
	p := &spreadPair{Pair: patientPair(t), t: t}
	if volumes != nil {
		p.use(volumes...)
		p.start()
		p.fill(volumes...)
	}
	return p
}

func (p *spreadPair) path(name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(p.B.Dir, name)
}

// use stops side b, and configures its volumes.
func (p *spreadPair) use(volumes ...string) {
	must.Succeed(p.t, p.B.Stop())
	var quoted []string
	for _, name := range volumes {
		must.Succeed(p.t, os.MkdirAll(p.path(name), 0o700))
		quoted = append(quoted, fmt.Sprintf("%q", p.path(name)))
	}
	must.Succeed(p.t, p.B.Configure(p.more+fmt.Sprintf("peer.lease = \"4s\"\nvolumes = [%s]\n%s", strings.Join(quoted, ", "), p.settings)))
}

func (p *spreadPair) start() {
	p.t.Helper()
	must.Succeed(p.t, p.B.Start())
	p.awaitB("it has all its mail", func(b status.Side) bool { return b.Linked && !b.Checking && b.DamagedBodies == 0 })
	awaitCalm(p.t, p.Pair)
}

func (p *spreadPair) awaitB(what string, holds func(status.Side) bool) {
	p.t.Helper()
	awaitStatus(p.t, p.B, what, func(s status.Pair) bool { return holds(s.Sides[1]) })
}

func (p *spreadPair) send() { p.sendTo(p.B) }

func (p *spreadPair) sendTo(s *pair.Server) {
	p.t.Helper()
	var text strings.Builder
	for range letterSize / 570 {
		text.WriteString("\r\n" + base64.StdEncoding.EncodeToString(bodytest.Noise(570)))
	}
	must.Succeed(p.t, deliver(s.LMTP, pair.User(0), "large\r\n"+text.String()))
	p.sent++
}

func (p *spreadPair) files(name string) int {
	return len(must.Get(filepath.Glob(filepath.Join(p.path(name), "bodies", "*.seg")))(p.t))
}

// fill delivers until each of some volumes has more mail.
func (p *spreadPair) fill(volumes ...string) {
	p.t.Helper()
	had := map[string]int{}
	for _, name := range volumes {
		had[name] = p.files(name)
	}
	for _, name := range volumes {
		for limit := p.sent + 60; p.files(name) == had[name]; p.send() {
			if p.sent == limit {
				p.t.Fatalf("%s gets no mail", name)
			}
		}
	}
}

// unmount leaves a bare mount point, and returns the way back.
func (p *spreadPair) unmount(name string) (mount func()) {
	away := filepath.Join(p.t.TempDir(), "disk")
	p.move(name, away)
	must.Succeed(p.t, os.Mkdir(p.path(name), 0o700))
	return func() { p.move(away, name) }
}

func (p *spreadPair) move(from, to string) {
	must.Succeed(p.t, os.RemoveAll(p.path(to)))
	must.Succeed(p.t, os.Rename(p.path(from), p.path(to)))
}

func (p *spreadPair) copy(from, to string) {
	must.Succeed(p.t, os.CopyFS(p.path(to), os.DirFS(p.path(from))))
}

func (p *spreadPair) stop() {
	p.awaitSafe()
	must.Succeed(p.t, p.B.Stop())
}

func (p *spreadPair) awaitSafe() {
	awaitCalm(p.t, p.Pair)
	p.awaitB("side a has every body", func(b status.Side) bool { return b.Backlog.Messages == 0 })
}

// awaitNoneLodged comes before side b's metadata is lost. A letter that side a confirmed late is in the stand-in's folder
// for a lease longer, and side a must read what a lost disk has left there. The wire can't tell that from a refill.
func (p *spreadPair) awaitNoneLodged() {
	p.t.Helper()
	p.awaitSafe()
	must.Await(p.t, "side b's stand-in keeps no letter", func() bool {
		var kept int64
		for _, file := range must.Get(filepath.Glob(p.B.Witness + ".stand-in/*"))(p.t) {
			if info, err := os.Stat(file); err == nil { // or it has just been dropped
				kept += info.Size()
			}
		}
		return kept < letterSize/2
	})
}

func (p *spreadPair) wantRefusal(why string) {
	p.t.Helper()
	if expect(p.t, p.B, "config check", 1, why); !p.t.Failed() {
		expect(p.t, p.B, "serve", 1, why)
	}
}

// wantAway starts side b without a volume, and then mounts that. No mail may be stored again, or be written where the disk will cover it.
func (p *spreadPair) wantAway(name string) {
	p.t.Helper()
	mount := p.unmount(name)
	expect(p.t, p.B, "config check", 0, name+" is missing")
	must.Succeed(p.t, p.B.Start())
	p.awaitB("it is linked", func(b status.Side) bool { return b.Current })
	expect(p.t, p.A, "status", 2, "volume .*/"+name+" has gone")
	expect(p.t, p.B, "verify", 1, "volume is missing")
	if left := must.Get(os.ReadDir(p.path(name)))(p.t); len(left) > 0 {
		p.t.Errorf("the bare mount point has %v", left)
	}
	before := p.Wire.Bytes()
	mount()
	awaitCalm(p.t, p.Pair)
	expect(p.t, p.B, "verify", 0, "side b: .* 0 bodies repaired, 0 lost", "whole and the same")
	if crossed := (p.Wire.Bytes() - before) / letterSize; crossed > 0 {
		p.t.Errorf("%d messages crossed again", crossed)
	}
}

// wantWhole starts side b, which must need just so many messages from its peer.
func (p *spreadPair) wantWhole(fetched int) {
	p.t.Helper()
	before := p.Wire.Bytes()
	p.start()
	expect(p.t, p.B, "verify", 0, "side b: .* 0 bodies repaired, 0 lost", "whole and the same")
	if crossed := (p.Wire.Bytes() - before) / letterSize; crossed != int64(fetched) {
		p.t.Errorf("%d of %d messages crossed again, want %d", crossed, p.sent, fetched)
	}
	if got := inbox(p.B.IMAP, pair.User(0), pair.Password); got != p.sent {
		p.t.Errorf("side b shows %d messages of %d", got, p.sent)
	}
}

func TestVolumesAreAddedAndRetired(t *testing.T) {
	p := newSpreadPair(t)
	p.send()
	p.use("data", "one")
	expect(t, p.B, "config check", 0, "has the metadata, and takes mail", "one is empty.* on the same file system as")
	p.start()
	p.fill("data", "one")

	p.stop()
	p.use("two", "three")
	expect(t, p.B, "config check", 0, "its mail moves to the volumes", "one is retiring")
	p.wantWhole(0)
	p.awaitB("the mail has moved", func(b status.Side) bool {
		return b.Volumes[0].State == volume.Retired && b.Volumes[3].State == volume.Retired
	})
	expect(t, p.A, "status", 0, `/data +none +metadata, \d+% used`, `/two +none +.*B, \d+% used`, "/one +none +retired")
	if _, metrics := page(t, "GET", "http://"+p.B.Admin+"/metrics"); !strings.Contains(metrics, fmt.Sprintf("twinbox_volume_takes_mail{path=%q} 1", p.path("two"))) {
		t.Errorf("the metrics lack a volume:\n%s", metrics)
	}
	p.stop()
	must.Succeed(t, os.RemoveAll(p.path("one")))
	p.wantWhole(0)
}

func TestAnUnmountedDiskCostsNothing(t *testing.T) {
	p := newSpreadPair(t, "one", "two")
	p.stop()
	mount := p.unmount("data")
	p.wantRefusal("data is empty, or older")
	mount()
	p.wantAway("two")
	p.stop()
	expect(t, p.B, "volume accept "+p.path("two"), 1, "nothing to accept")

	p.move("one", "swapped")
	p.move("two", "one")
	p.move("swapped", "two")
	p.wantWhole(0)
}

// Bug M60.
func TestBodiesBehindALinkAreGuardedToo(t *testing.T) {
	p := newSpreadPair(t)
	p.send()
	p.stop()
	p.move("data/bodies", "disk")
	must.Succeed(t, os.Symlink(p.path("disk"), p.path("data/bodies")))
	p.wantWhole(0)
	p.stop()
	mount := p.unmount("disk")
	p.wantRefusal("data/bodies is missing")
	mount()
	p.wantWhole(0)
}

func TestOnlyALostVolumesMailCrossesAgain(t *testing.T) {
	p := newSpreadPair(t, "one", "two")
	p.stop()
	lost := p.files("two")
	p.unmount("two")
	expect(t, p.B, "volume accept "+p.path("two"), 0)
	p.wantWhole(lost)

	p.stop()
	lost = p.files("two")
	p.unmount("two")
	p.use("one")
	expect(t, p.B, "config check", 0, "two is missing")
	expect(t, p.B, "volume accept "+p.path("two"), 0)
	p.wantWhole(lost)
}

func TestADeadVolumeNeedsNoCommandUntilItIsReplaced(t *testing.T) {
	p := newSpreadPair(t, "one", "two")
	p.awaitSafe()
	p.settings = `volume_grace = "1s"`
	p.use("one", "two")
	p.start()
	lost, before := p.files("two"), p.Wire.Bytes()
	p.unmount("two")
	p.awaitB("it is refilled", func(b status.Side) bool { return b.Volumes[2].State == volume.Dead && b.CaughtUp })
	expect(t, p.A, "status", 1, "volume .*/two is dead")
	expect(t, p.B, "verify", 0, "side b: .* 0 bodies repaired, 0 lost", "whole and the same")
	if crossed := (p.Wire.Bytes() - before) / letterSize; crossed != int64(lost) {
		t.Errorf("%d messages crossed again, want %d", crossed, lost)
	}
	if _, metrics := page(t, "GET", "http://"+p.B.Admin+"/metrics"); !strings.Contains(metrics, "twinbox_volumes_dead 1") {
		t.Errorf("the metrics lack it:\n%s", metrics)
	}
	must.Succeed(t, p.B.Stop())
	expect(t, p.B, "volume accept "+p.path("two"), 0)
	p.wantWhole(0)
	p.fill("two")
}

func TestAVolumeThatGoesWhileTheServerRunsGetsNoMail(t *testing.T) {
	p := newSpreadPair(t, "one", "two")
	p.stop()
	p.start()
	mount := p.unmount("two")
	p.awaitB("it is missed", func(b status.Side) bool { return b.Volumes[2].State == volume.Missing })
	for range 3 {
		p.send()
	}
	expect(t, p.A, "status", 2, "volume .*/two has gone")
	if left := must.Get(os.ReadDir(p.path("two")))(t); len(left) > 0 {
		t.Errorf("the bare mount point has %v", left)
	}
	expect(t, p.B, "verify", 1, "volume is missing")
	expect(t, p.B, "backup "+t.TempDir(), 1, "incomplete|lacks")
	must.Succeed(t, p.B.Stop())
	mount()
	p.wantWhole(0)
}

func TestAnOlderCopyOfAVolumeIsRefusedUntilItIsAccepted(t *testing.T) {
	p := newSpreadPair(t, "one")
	p.stop()
	p.copy("one", "older")
	p.start()
	p.send()
	p.stop()
	p.use("one", "older")
	p.wantRefusal("a volume and its copy")
	p.use("one")
	p.move("older", "one")
	p.wantRefusal("one is an older copy")
	expect(t, p.B, "volume accept "+p.path("one"), 0)
	p.wantWhole(1)
}

func TestTheOtherSidesVolumeIsRefused(t *testing.T) {
	p := newSpreadPair(t, "one")
	p.stop()
	must.Succeed(t, p.A.Stop())
	for name, why := range map[string]string{"one": "belongs to side b", "data": "is a data folder"} {
		must.Succeed(t, p.A.Configure(fmt.Sprintf("volumes = [%q]", p.path(name))))
		expect(t, p.A, "volume accept "+p.path(name), 1, why)
		expect(t, p.A, "serve", 1, why)
	}
}

func TestNoBodyCrossesAgainWhenTheMetadataIsLost(t *testing.T) {
	p := newSpreadPair(t, "one", "two")
	p.stop()
	p.copy("data", "older")
	for _, lose := range []func(){func() { p.move("older", "data") }, func() { p.unmount("data") }} {
		p.start()
		p.send()
		p.awaitNoneLodged()
		p.stop()
		lose()
		p.wantRefusal("is empty, or older")
		expect(t, p.B, "volume accept "+p.B.Data, 0)
		p.wantWhole(0)
		p.stop()
	}
}

func TestMetadataThatOnlyTheWitnessKnowsToBeOldIsRefusedUntilItIsAccepted(t *testing.T) {
	p := newSpreadPair(t, "one")
	p.stop()
	p.copy("data", "older")
	p.start()
	p.send()
	p.awaitNoneLodged()
	p.B.Kill()
	p.move("older", "data")
	expect(t, p.B, "serve", 1, "is empty, or older")
	expect(t, p.B, "volume accept "+p.B.Data, 0)
	if !t.Failed() {
		p.wantWhole(0)
	}
}

func TestABackupIsRestoredOntoVolumes(t *testing.T) {
	p, backups := newSpreadPair(t, "data", "one"), t.TempDir()
	expect(t, p.B, "backup "+backups, 0)
	p.awaitNoneLodged()
	p.stop()
	p.unmount("data")
	p.use("two", "three")
	expect(t, p.B, "restore server "+backups, 0)
	if two, three := p.files("two"), p.files("three"); two == 0 || three == 0 || two+three != p.sent {
		t.Errorf("the volumes have %d and %d files of %d", two, three, p.sent)
	}
	p.wantAway("two")

	p.send()
	p.awaitNoneLodged()
	p.stop()
	p.unmount("data")
	expect(t, p.B, "restore server "+backups, 0)
	p.wantWhole(0)
}

func TestMailGoesToTheVolumeThatHasRoom(t *testing.T) {
	one, two := disktest.Mount(t, "ext4", 512), disktest.Mount(t, "ext4", 512)
	p := newSpreadPair(t, one, two)
	disktest.Fill(t, one)
	p.awaitB("one volume is full", func(b status.Side) bool { return b.Volumes[1].Full && !b.DiskFull })
	for i := range 5 {
		p.send()
		must.Succeed(t, deliver(p.B.LMTP, pair.User(0), fmt.Sprint(i)))
	}
	disktest.Fill(t, two)
	p.awaitB("both are full", func(b status.Side) bool { return b.DiskFull })
	must.Succeed(t, p.B.Stop())
	must.Succeed(t, p.B.Start())
	must.Await(t, "it serves", func() bool { return inbox(p.B.IMAP, pair.User(0), pair.Password) == p.sent+5 })
}

// Bug D72.
func TestARestoreReplacesAVolumesDamagedFiles(t *testing.T) {
	p, backups := newSpreadPair(t, "one", "two"), t.TempDir()
	expect(t, p.B, "backup "+backups, 0)
	p.stop()
	for _, file := range must.Get(filepath.Glob(p.path("*/bodies/*.seg")))(t) {
		data := must.Get(os.ReadFile(file))(t)
		clear(data[1000:2000])
		must.Succeed(t, os.WriteFile(file, data, 0o600))
	}
	p.unmount("data")
	expect(t, p.B, "restore server "+backups, 0)
	p.wantWhole(0)
}

// Bug D73.
func TestAnOlderCopyThatIsMountedWhileTheServerRunsIsNotTakenForTheVolume(t *testing.T) {
	p := newSpreadPair(t, "one", "two")
	p.stop()
	p.copy("two", "older")
	p.start()
	mount := p.unmount("two")
	p.move("older", "two")
	p.awaitB("it is missed", func(b status.Side) bool { return b.Volumes[2].State == volume.Missing })
	must.Succeed(t, p.B.Stop())
	mount()
	p.wantWhole(0)
}

// Bug D82.
func TestMissingVolumesAreNotCalledAFullDisk(t *testing.T) {
	p := newSpreadPair(t, "one")
	p.awaitSafe()
	mount := p.unmount("one")
	awaitLogged(t, p.B, "every volume is missing")
	must.Eventually(t, func() error {
		refusal := deliver(p.B.LMTP, pair.User(0), "deferred")
		if !strings.Contains(fmt.Sprint(refusal), "The disks for mail are missing") {
			return fmt.Errorf("a delivery got %v", refusal)
		}
		return nil
	})
	said := string(expect(t, p.B, "status", 2, "side b has none of its volumes")) + p.B.Log()
	for _, wrong := range []string{"the disk is full: new", "out of disk", "disk full", "(full)"} {
		if strings.Contains(said, wrong) {
			t.Errorf("found %q in\n%s", wrong, said)
		}
	}
	mount()
	must.Eventually(t, func() error { return deliver(p.B.LMTP, pair.User(0), "taken") })
}
