package main

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/seed"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/client"
)

// seedPair has so many letters on both sides.
func seedPair(t *testing.T, letters int) *spreadPair {
	p := newSpreadPair(t)
	for range letters {
		p.send()
	}
	p.awaitSafe()
	return p
}

// loseB leaves side b only its configuration, with some new volumes.
func (p *spreadPair) loseB(volumes ...string) {
	p.stop()
	for _, file := range must.Get(filepath.Glob(p.B.Witness + "*"))(p.t) {
		must.Succeed(p.t, os.RemoveAll(file))
	}
	p.emptyB(volumes...)
}

// emptyB is for new disks, beside the old witness.
func (p *spreadPair) emptyB(volumes ...string) {
	must.Succeed(p.t, p.B.Wipe())
	for _, name := range volumes {
		must.Succeed(p.t, os.RemoveAll(p.path(name)))
	}
	p.use(volumes...)
}

// A seeding is a run of `twinbox seed` on side b.
type seeding struct {
	t     *testing.T
	cmd   *exec.Cmd
	lines *bufio.Scanner
	said  bytes.Buffer
	last  seed.Progress
}

func (p *spreadPair) seeding(flags ...string) *seeding {
	s := &seeding{t: p.t, cmd: command(p.t, append([]string{"seed", "--json", "--config", p.B.ConfigFile}, flags...)...)}
	s.lines, s.cmd.Stderr = bufio.NewScanner(must.Get(s.cmd.StdoutPipe())(p.t)), &s.said
	must.Succeed(p.t, s.cmd.Start())
	p.t.Cleanup(s.kill)
	return s
}

// partSeeding gets about so many letters, and no more until the wire is healed. It takes two at a time:
// a busy machine passes for a long line, on which a seed begins every file at once, and ends them together.
func (p *spreadPair) partSeeding(rate string, letters int64) *seeding {
	p.mendWire()
	p.Wire.SilenceAfter(p.A.Side, letters*letterSize)
	return p.seeding("--rate", rate, "--connections", "2")
}

// mendWire drops what a silence has held.
func (p *spreadPair) mendWire() {
	p.Wire.Cut()
	p.Wire.Heal()
}

func (s *seeding) next() bool {
	more := s.lines.Scan()
	if more {
		s.last = seed.Progress{}
		must.Succeed(s.t, json.Unmarshal(s.lines.Bytes(), &s.last))
	}
	return more
}

func (s *seeding) until(what string, holds func(seed.Progress) bool) {
	s.t.Helper()
	for s.next() {
		if holds(s.last) {
			return
		}
	}
	s.t.Fatalf("the seed ended (%v) before %s: %+v\n%s", s.cmd.Wait(), what, s.last, &s.said)
}

func (s *seeding) end() seed.Progress {
	s.t.Helper()
	for s.next() {
	}
	if err := s.cmd.Wait(); err != nil || !s.last.Ready || s.last.Left != 0 {
		s.t.Fatalf("the seed ended with %v: %+v\n%s", err, s.last, &s.said)
	}
	return s.last
}

func (s *seeding) kill() {
	_ = s.cmd.Process.Kill() // it may have ended
	_ = s.cmd.Wait()
}

func (p *spreadPair) seeded(place string) []string {
	return must.Get(filepath.Glob(filepath.Join(p.path(place), "seed", "*.seg")))(p.t)
}

// wantSeated starts side b, which must need just so many letters from its peer, read none of the others, and raise no alarm.
func (p *spreadPair) wantSeated(fetched int) {
	p.t.Helper()
	before := p.Wire.Bytes()
	p.start()
	if crossed := p.awaitSeedUsedUp(before); crossed != int64(fetched) {
		p.t.Errorf("%d of %d letters crossed in the rebuild, want %d", crossed, p.sent, fetched)
	}
	expect(p.t, p.B, "verify", 0, "side b: .* 0 bodies repaired, 0 lost", "whole and the same")
	if got := inbox(p.B.IMAP, pair.User(0), pair.Password); got != p.sent {
		p.t.Errorf("side b shows %d messages of %d", got, p.sent)
	}
}

// awaitSeedUsedUp returns how many letters have crossed since the wire had carried so many bytes.
func (p *spreadPair) awaitSeedUsedUp(before int64) (crossed int64) {
	p.t.Helper()
	must.Await(p.t, "the seed has been removed", func() bool { return strings.Contains(p.B.Log(), "the seed has been removed") })
	crossed = (p.Wire.Bytes() - before + letterSize/2) / letterSize
	if log := p.B.Log(); strings.Contains(log, "reading every stored message") || strings.Contains(log, "reading all its mail") {
		p.t.Error("side b has read its mail again")
	}
	if left := must.Get(filepath.Glob(p.path("*/seed")))(p.t); len(left) > 0 {
		p.t.Errorf("the seed is still in %v", left)
	}
	return crossed
}

func TestASeededMachineIsRebuiltWithLittleButRecords(t *testing.T) {
	p := seedPair(t, 8)
	p.loseB("one", "two")
	expect(t, p.B, "seed", 0, "The seed has side a's mail as of")
	if len(p.seeded("one")) == 0 || len(p.seeded("two")) == 0 || len(p.seeded("data")) > 0 {
		t.Errorf("the volumes have %v and %v, and the data folder %v", p.seeded("one"), p.seeded("two"), p.seeded("data"))
	}
	p.sendTo(p.A)
	p.sendTo(p.A)
	if again := p.seeding().end(); again.Copied/letterSize != 2 {
		t.Errorf("the second run copied %d bytes, for two letters", again.Copied)
	}
	p.sendTo(p.A)
	p.wantSeated(1)
	must.Succeed(t, p.B.Stop())
	expect(t, p.B, "seed", 1, "a server has used")
	p.wantWhole(0)
}

func TestNewDisksBesideAnOldWitnessAreSeeded(t *testing.T) {
	p := newSpreadPair(t, "one", "two")
	must.Succeed(t, p.B.Stop())
	// On a starved machine the usual wait would let the answer go ahead of the stand-in.
	must.Succeed(t, p.B.Configure(fmt.Sprintf("peer.lease = \"4s\"\npeer.wait = \"30s\"\nvolumes = [%q, %q]", p.path("one"), p.path("two"))))
	p.start()
	p.awaitSafe()
	pairtest.Part(t, p.Pair)
	p.send() // which only the witness and the stand-in beside it will know of
	p.B.Kill()
	p.emptyB("one", "two", "three")
	p.Wire.Heal()
	expect(t, p.B, "seed --seat", 0)
	p.wantSeated(2) // that letter, there and back
}

func TestASeedTakesMailFromAllOfTheSurvivorsVolumes(t *testing.T) {
	p := newSpreadPair(t, "one", "two")
	p.awaitSafe()
	must.Succeed(t, errors.Join(p.A.Stop(), p.A.Wipe()))
	expect(t, p.A, "seed", 0, "side b's mail")
	before := p.Wire.Bytes()
	must.Succeed(t, p.A.Start())
	awaitCalm(t, p.Pair)
	if crossed := p.Wire.Bytes() - before; crossed > letterSize/2 {
		t.Errorf("%d bytes crossed in the rebuild", crossed)
	}
	expect(t, p.A, "verify", 0, "side a: .* 0 bodies repaired, 0 lost", "whole and the same")
}

func TestASeedGoesOnAfterEitherEndIsKilled(t *testing.T) {
	const letters = 24
	p := seedPair(t, letters)
	p.loseB()
	has := func(files int) func(seed.Progress) bool {
		return func(seed.Progress) bool { return len(p.seeded("data")) >= files }
	}
	first := p.partSeeding("4MB", 8)
	first.until("it has some files", has(4))
	expect(t, p.B, "serve", 1, "`twinbox seed` is still filling")
	expect(t, p.A, "backup "+filepath.Join(t.TempDir(), "backups"), 0, "Wrote")
	first.kill()

	kept := len(p.seeded("data"))
	second := p.partSeeding("4MB", 4)
	second.until("it copies mail", func(now seed.Progress) bool { return now.Phase == seed.Mail })
	if left := second.last.Left / letterSize; left > int64(letters-kept+1) {
		t.Errorf("with %d files here, it has %d letters of %d left", kept, left, letters)
	}
	p.A.Kill()
	p.Wire.Cut() // what is under way is lost too
	second.until("it has noticed", func(now seed.Progress) bool { return now.Phase == seed.Retrying && now.Error != "" })
	p.Wire.Heal()
	must.Succeed(t, p.A.Start())
	second.end()
	must.Await(t, "side a has dropped its checkpoint", func() bool {
		return len(must.Get(filepath.Glob(filepath.Join(p.A.Data, "checkpoints-for-seeds", "*")))(t)) == 0
	})
	p.wantSeated(0)
}

func TestHalfASeedIsSeatedToo(t *testing.T) {
	const letters = 16
	p := seedPair(t, letters)
	p.loseB()
	expect(t, p.B, "seed", 0)
	for _, file := range p.largest(5) {
		must.Succeed(t, os.Remove(file))
	}
	must.Succeed(t, os.Remove(p.path("data/seed/checked"))) // as a power cut may
	p.wantSeated(5)
}

// largest returns some of the seed's files that each hold a letter.
func (p *spreadPair) largest(n int) (files []string) {
	for _, file := range p.seeded("data") {
		if len(files) < n && must.Get(os.Stat(file))(p.t).Size() > letterSize/2 {
			files = append(files, file)
		}
	}
	return files
}

func TestASeedIsNoMemberOfThePair(t *testing.T) {
	p := seedPair(t, 3)
	p.stop()
	away := filepath.Join(t.TempDir(), "data")
	p.move("data", away)
	for range 4 {
		must.Succeed(t, os.RemoveAll(p.B.Data))
		expect(t, p.B, "seed", 0)
	}
	following := p.seeding("--follow")
	following.until("it is ready", func(now seed.Progress) bool { return now.Ready })
	must.Succeed(t, following.cmd.Process.Signal(syscall.SIGTERM))
	following.end()
	p.move(away, "data")
	p.wantWhole(0)
	p.sendTo(p.A)
	c := must.Get(client.DialIMAP(p.A.IMAP, patience))(t)
	defer c.Close()
	must.Succeed(t, c.Login(pair.User(0), pair.Password))
	if next := must.Get(c.Do("EXAMINE INBOX"))(t).Folder().UIDNext; next > 4096 {
		t.Errorf("UIDNEXT has jumped to %d", next)
	}
	if strings.Contains(p.A.Log()+p.B.Log(), "rebuilding=true") {
		t.Error("a side was rebuilt")
	}
}

// letterOnA returns a file of side a's that holds one.
func (p *spreadPair) letterOnA() (path string) {
	for _, file := range must.Get(filepath.Glob(filepath.Join(p.A.Data, "bodies", "*.seg")))(p.t) {
		if must.Get(os.Stat(file))(p.t).Size()/100_000 == letterSize/100_000 {
			path = file
		}
	}
	return path
}

func TestASeedTakesNoDamagedBodyForACopy(t *testing.T) {
	p := seedPair(t, 3)
	p.loseB()
	victim := p.letterOnA()
	flip := func() {
		text := must.Get(os.ReadFile(victim))(t)
		text[len(text)/2] ^= 1
		must.Succeed(t, os.WriteFile(victim, text, 0o600))
	}
	flip() // as a read that goes wrong once
	if end := p.seeding().end(); end.Damaged != 1 {
		t.Errorf("it found %d damaged bodies", end.Damaged)
	}
	flip()
	p.wantSeated(1)
}

func TestMailThatIsPurgedDuringASeedLeavesTheNewDisk(t *testing.T) {
	p := seedPair(t, 3)
	p.loseB()
	expect(t, p.B, "seed", 0)
	awaitStatus(t, p.A, "side a is alone", func(s status.Pair) bool { return !s.Sides[0].Linked })
	expect(t, p.A, "declare-gone --yes", 0)
	expect(t, p.A, fmt.Sprintf("mail expunge %s --folder * --subject large --purge --apart", pair.User(0)), 0)
	p.sent = 0
	p.sendTo(p.A)
	p.wantSeated(1)
	p.awaitB("it has only the last letter", func(b status.Side) bool { return b.Stored < letterSize*3/2 })
}

func TestTheSurvivorCollectsDuringASeedWhichThenTakesAnotherPass(t *testing.T) {
	p := seedPair(t, 20)
	p.loseB()
	awaitStatus(t, p.A, "side a is alone", func(s status.Pair) bool { return !s.Sides[0].Linked })
	expect(t, p.A, "declare-gone --yes", 0)
	s := p.partSeeding("8MB", 4)
	s.until("it copies mail", func(now seed.Progress) bool { return now.Phase == seed.Mail })
	must.Succeed(t, s.cmd.Process.Signal(syscall.SIGSTOP))
	expect(t, p.A, fmt.Sprintf("mail expunge %s --folder * --subject large --purge --apart", pair.User(0)), 0)
	awaitStatus(t, p.A, "side a has given the space back", func(s status.Pair) bool { return s.Sides[0].Stored < letterSize })
	p.sent = 0
	p.sendTo(p.A)
	p.Wire.Heal()
	must.Succeed(t, s.cmd.Process.Signal(syscall.SIGCONT))
	if end := s.end(); end.Pass < 2 || end.Gone > 0 || len(p.largest(20)) != 1 {
		t.Errorf("it ended with %+v, and has %v", end, p.largest(20))
	}
	p.wantSeated(0)
}

func TestASeedEndsThoughTheSurvivorHasLostAFile(t *testing.T) {
	p := seedPair(t, 3)
	p.loseB()
	must.Succeed(t, os.Remove(p.letterOnA()))
	expect(t, p.B, "seed", 1, "the seed lacks 1 message") // Bug BU5.
	if got := len(p.largest(3)); got != 2 {
		t.Errorf("it has %d letters", got)
	}
	p.restoreAsA(1, "the seed lacks 1 message")
}

// Bug OT3. The survivor's records name another file for that mail by then.
func TestASeedKeepsTheLastCopyOfMailThatTheSurvivorLoses(t *testing.T) {
	p := newSpreadPair(t, "one")
	p.send()
	p.awaitSafe()
	must.Succeed(t, errors.Join(p.A.Stop(), p.A.Wipe()))
	expect(t, p.A, "seed", 0)
	letters := func(dir string) (files []string) {
		return slices.DeleteFunc(must.Get(filepath.Glob(filepath.Join(dir, "*.seg")))(t), func(file string) bool { return must.Get(os.Stat(file))(t).Size() < letterSize/2 })
	}
	p.use("two")
	must.Succeed(t, p.B.Start())
	must.Await(t, "the mail to move", func() bool { return p.files("one") == 0 })
	must.Succeed(t, p.B.Stop())
	for _, file := range slices.Concat(letters(p.path("two/bodies")), letters(p.path("data/bodies"))) {
		must.Succeed(t, os.Remove(file))
	}
	must.Succeed(t, errors.Join(p.B.Start(), p.B.WaitReady(t.Context())))
	expect(t, p.A, "seed", 1, "may be the last copy")
	must.Succeed(t, p.A.Start())
	must.Await(t, "the mail to be back", func() bool {
		_, err := p.B.Command(t.Context(), "verify")
		return err == nil && inbox(p.B.IMAP, pair.User(0), pair.Password) == p.sent
	})
}

// Bug BU3.
func TestASeedIsRestoredFromVolumesThatAreMountedElsewhere(t *testing.T) {
	p := seedPair(t, 5)
	p.loseB("one", "two")
	expect(t, p.B, "seed", 0)
	p.A.Kill()
	must.Succeed(t, errors.Join(os.Rename(p.path("one"), p.path("three")), os.Rename(p.path("two"), p.path("four"))))
	must.Succeed(t, p.B.Configure(fmt.Sprintf("side = 'a'\nvolumes = [%q, %q]", p.path("three"), p.path("four"))))
	expect(t, p.B, "restore server "+p.path("data/seed"), 0)
	must.Succeed(t, errors.Join(p.B.Start(), p.B.WaitReady(t.Context())))
	expect(t, p.B, "resume --yes", 0)
	expect(t, p.B, "export "+pair.User(0)+" "+t.TempDir(), 0, "Wrote 5 messages")
}

func TestDeletedMailDoesNotCrossAgainAfterASeed(t *testing.T) {
	p := seedPair(t, 3)
	p.more = roomy
	must.Succeed(t, p.A.Stop())
	must.Succeed(t, p.A.Configure(roomy+`peer.lease = "4s"`))
	must.Succeed(t, p.A.Start())
	must.Succeed(t, p.A.WaitReady(t.Context()))
	p.awaitSafe()
	expect(t, p.A, fmt.Sprintf("mail expunge %s --folder * --subject large", pair.User(0)), 0)
	p.sent = 0
	p.loseB()
	expect(t, p.B, "seed", 0)
	p.wantSeated(0)
	p.awaitB("it keeps the deleted mail", func(b status.Side) bool { return b.Deleted.Messages == 3 })
}

// restoreAsA loses side a too, and restores it from side b's seed.
func (p *spreadPair) restoreAsA(code int, says string) {
	p.A.Kill()
	must.Succeed(p.t, p.A.Wipe())
	expect(p.t, p.A, "restore server "+p.path("data/seed"), code, says)
	must.Succeed(p.t, p.A.Start())
	must.Succeed(p.t, p.A.WaitReady(p.t.Context()))
	expect(p.t, p.A, "resume --yes", 0)
}

func TestASeedIsRestoredIfTheSurvivorIsLostToo(t *testing.T) {
	p := seedPair(t, 5)
	p.loseB("one", "two")
	expect(t, p.B, "seed --seat", 0)
	p.restoreAsA(0, "It has the mail as of")
	if got := inbox(p.A.IMAP, pair.User(0), pair.Password); got != p.sent {
		t.Errorf("side a shows %d messages of %d", got, p.sent)
	}
	expect(t, p.A, "export "+pair.User(0)+" "+t.TempDir(), 0, "Wrote 5 messages")
}

func TestASeedBecomesTheLostSurvivorWhereItLies(t *testing.T) {
	p := seedPair(t, 5)
	p.loseB("one", "two")
	expect(t, p.B, "seed", 0)
	p.A.Kill()
	expect(t, p.B, "restore server "+p.path("data/seed"), 1, "is a backup of side a, and this server is side b")
	must.Succeed(t, p.B.Configure(fmt.Sprintf("side = 'a'\nvolumes = [%q, %q]", p.path("one"), p.path("two"))))
	expect(t, p.B, "restore server "+p.path("data/seed"), 0)
	if left := must.Get(filepath.Glob(p.path("*/seed")))(t); len(left) > 0 {
		t.Errorf("the seed is still in %v", left)
	}
	must.Succeed(t, errors.Join(p.B.Start(), p.B.WaitReady(t.Context())))
	expect(t, p.B, "resume --yes", 0)
	expect(t, p.B, "export "+pair.User(0)+" "+t.TempDir(), 0, "Wrote 5 messages")
}

func TestHalfASeedIsRestoredAndSaysSo(t *testing.T) {
	p := seedPair(t, 16)
	p.loseB()
	s := p.partSeeding("4MB", 6)
	s.until("it has some files", func(seed.Progress) bool { return len(p.largest(2)) == 2 })
	s.kill()
	p.mendWire()
	saved := len(p.largest(16))
	p.restoreAsA(1, "some mail is missing")
	awaitStatus(t, p.A, "it knows what it lacks", func(s status.Pair) bool {
		return s.Sides[0].LostBodies+s.Sides[0].DamagedBodies == int64(p.sent-saved)
	})
	expect(t, p.B, "seed", 1, "another data folder than the one that this seed is of")
	if left := len(p.largest(16)); left != saved {
		t.Errorf("the seed has %d letters left of %d", left, saved)
	}
}

func TestASeedIsKeptIfAnEmptyPeerIsAllThatItMeets(t *testing.T) {
	p := seedPair(t, 2)
	p.loseB()
	expect(t, p.B, "seed", 0)
	p.A.Kill()
	must.Succeed(t, errors.Join(p.A.Wipe(), os.Remove(p.A.Witness), p.Start(t.Context())))
	must.Await(t, "status warns", func() bool {
		out, _ := p.B.Command(t.Context(), "status") // its exit status is that of the warning
		return bytes.Contains(out, []byte("is kept, as the data folder that it is of has not rebuilt this one"))
	})
	must.Succeed(t, errors.Join(p.Stop(), os.Remove(p.A.Witness)))
	p.restoreAsA(0, "It has the mail as of")
	expect(t, p.A, "export "+pair.User(0)+" "+t.TempDir(), 0, "Wrote 2 messages")
}

// Bug MW4.
func TestASeedOutlastsARollbackOfTheSurvivor(t *testing.T) {
	p := seedPair(t, 1)
	p.loseB()
	snapshot := t.TempDir()
	must.Succeed(t, errors.Join(p.A.Stop(), exec.Command("cp", "-a", p.A.Data, p.A.Witness, snapshot).Run()))
	start(t, p.A)
	must.Eventually(t, func() error { return deliver(p.A.LMTP, pair.User(0), "since the snapshot") })
	expect(t, p.B, "seed", 0)
	must.Succeed(t, errors.Join(p.A.Stop(), p.A.Wipe(), p.A.WipeStandIn(), exec.Command("cp", "-a", snapshot+"/.", p.A.Dir).Run()))
	start(t, p.A)
	expect(t, p.B, "seed", 1, "another data folder than the one that this seed is of")
	start(t, p.B)
	must.Await(t, "status warns", func() bool {
		out, _ := p.B.Command(t.Context(), "status") // its exit status is that of the warning
		return bytes.Contains(out, []byte("is kept, as the data folder that it is of has not rebuilt this one"))
	})
}

func TestASeedNeedsThePairsKey(t *testing.T) {
	p := seedPair(t, 1)
	p.loseB()
	other := filepath.Join(t.TempDir(), "key")
	must.Succeed(t, os.WriteFile(other, []byte(strings.Repeat("another key ", 4)), 0o600))
	must.Succeed(t, p.B.Configure(fmt.Sprintf("peer.key_file = %q", other)))
	expect(t, p.B, "seed", 1, "it has a different key")
	if got := p.seeded("data"); len(got) > 0 {
		t.Errorf("it got %v", got)
	}
}

func TestAnAccountThatIsErasedDuringASeedIsScouredFromTheNewDisk(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	p.account(p.A, "secret", "add second@x")
	secret := rand.Text() // too short to be compressed
	must.Succeed(t, deliver(p.A.LMTP, "first@x", secret))
	for range 40 { // so that its file isn't worth collecting
		answers(t, p.A, "second@x", 250)
	}
	awaitCalm(t, p.Pair)
	p.account(p.A, "", "remove first@x")
	must.Succeed(t, p.B.Stop())
	p.replaceMachine(p.B)
	expect(t, p.B, "seed", 0)
	isOnDisk := func() bool { return exec.Command("grep", "-rqa", secret, p.B.Data).Run() == nil }
	if !isOnDisk() {
		t.Fatal("the seed never had the message")
	}
	p.eraseUnasked(p.A)
	p.start(p.B)
	must.Await(t, "no file of side b has it", func() bool {
		return strings.Contains(p.B.Log(), "erased mail has been taken out") && !isOnDisk()
	})
}
