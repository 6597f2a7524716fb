package sim

import (
	"cmp"
	"io"
	"math"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// The same clients' steps must end in the same mailboxes, however the changes cross. Apart, one side's users move a message about, and
// the other's move it and delete it. Promise 4 then says where it ends. The way in which the sides hear of that is drawn afterwards.

const (
	workFolder    = "Work"
	renamedFolder = "Archive"
	sharedFolder  = "shared" // stands for the other account's INBOX
)

// runAlike plays one such story, in a world of its own.
func runAlike(seed uint64, trace io.Writer, stats Stats) error {
	return playAlike(seed, trace, stats, alike.play)
}

func playAlike(seed uint64, trace io.Writer, stats Stats, story func(alike)) error {
	w := newWorld(seed, trace, mailbox.Side(seed/10%2), mailbox.A)
	defer w.close()
	w.standIns = &standIns{folders: [2]*keeper{{}, {}}}
	if w.chance(0.5) {
		w.standIns.machines = []*keeper{{}}
	}
	return w.guard(func() {
		story(alike{newTidying(w)})
		w.converge()
		stats["ended_alike"] += w.stats["ended_alike"]
	})
}

// alike has the first side move, and the second delete.
type alike struct{ *tidying }

func (al alike) play() {
	al.command(al.first, create(workFolder))
	al.deliverToBoth()
	folders := []string{mailbox.Inbox, workFolder, "Trash", "Junk"}
	start := pick(al.world, folders[:2])
	al.file(al.first, mailbox.Inbox, start)
	al.settle()
	al.first.sever()
	al.sleep(2 * leaseLength)

	moved, deleted := []string{start}, []string{start}
	for range al.rand.IntN(7) {
		if al.chance(0.6) {
			moved = al.step(al.first, moved, append(folders, sharedFolder))
		} else {
			deleted = al.step(al.second, deleted, folders)
		}
	}
	want, last := moved[len(moved)-1], deleted[len(deleted)-1]
	if slices.Contains(deleted, want) {
		want = ""
	}
	shared := slices.Contains(moved, sharedFolder)
	if last != workFolder || al.chance(0.3) {
		al.expunge(al.second, al.own, last)
	} else if al.command(al.second, remove(workFolder)); !shared && al.chance(0.7) {
		want = al.renameAndGoOn(moved[len(moved)-1], deleted)
	}

	al.cross()
	al.heal()
	al.finishAllHandoffs()
	al.endsIn(want)
}

// renameAndGoOn renames the folder that the other side has deleted. Its user may then move or delete the message. It returns where that must end.
func (al alike) renameAndGoOn(in string, deleted []string) (want string) {
	al.command(al.first, rename(workFolder, renamedFolder))
	if in == workFolder {
		in = renamedFolder
	}
	switch to := pick(al.world, []string{"", "", mailbox.Inbox, "Trash", "Junk"}); {
	case to != "":
		al.file(al.first, in, to)
		in = to
	case al.chance(0.4):
		al.expunge(al.first, al.own, in)
		return ""
	}
	if slices.Contains(deleted, in) {
		return renamedFolder
	}
	return in
}

func (al alike) command(s *server, c command) {
	al.do(func(t *task) { al.failed = t.change(s, al.own, c) != nil || al.failed })
}

// step changes flags, or moves the message on from the last folder of a path. It returns the path.
func (al alike) step(s *server, path, folders []string) []string {
	from, to := path[len(path)-1], pick(al.world, folders)
	switch {
	case from == sharedFolder && to == sharedFolder:
		return path
	case from == sharedFolder:
		al.give(s, al.shared, al.own, to)
	case al.chance(0.25):
		al.on(s, al.own, from, func(t *task, se *session, uid mailbox.UID) error {
			if al.chance(0.5) {
				return t.change(s, al.own, se.swap(se.Entries[0]))
			}
			if err := t.change(s, al.own, se.store([]mailbox.UID{uid}, mailbox.AddFlags, mailbox.Deleted)); err != nil {
				return err
			}
			return t.change(s, al.own, se.store([]mailbox.UID{uid}, mailbox.RemoveFlags, mailbox.Deleted))
		})
		return path
	case to == sharedFolder:
		al.on(s, al.own, from, func(t *task, se *session, uid mailbox.UID) error {
			return t.moveTo(se, al.own, uid, al.shared, mailbox.Inbox)
		})
	default:
		al.file(s, from, to)
	}
	return append(path, to)
}

// cross leaves the changes to a plain link, or holds back one side's, or cuts links half way. It may then take a disk away.
func (al alike) cross() {
	loses := al.chance(0.5)
	switch s := al.server(); al.rand.IntN(4) {
	case 0:
		al.log("%v'S CHANGES ARE BEHIND A BACKLOG", s.peer().side)
		s.sendSome(al.own, pick(al.world, []int{1, 2, 4, math.MaxInt}))()
	case 1:
		al.log("LINKS ARE CUT HALF WAY")
		for range 1 + al.rand.IntN(2) {
			al.overhear()
		}
	}
	if s := al.server(); loses {
		s.loseDisk(backup{drive: s.emptyDrive()}, witnessKept)
		s.start()
	}
}

// foldersWithMail names one for each message.
func (al alike) foldersWithMail() (found []string) {
	for _, acc := range al.accounts {
		name := map[*account]string{al.shared: sharedFolder}[acc]
		al.do(func(t *task) {
			for _, v := range al.copyOf(t, al.first, acc).Views {
				for range v.Entries {
					found = append(found, cmp.Or(name, v.Name))
				}
			}
		})
	}
	return found
}

func (al alike) endsIn(want string) {
	switch found := al.foldersWithMail(); {
	case al.failed:
	case want != "" && len(found) == 0:
		al.fail(judge.Lost, "%s is in no folder, and should be in %s", judge.Short(al.l.id), want)
	case want == "" && len(found) > 0:
		al.fail(judge.Undeleted, "%s is in %v", judge.Short(al.l.id), found)
	case want != "" && !slices.Equal(found, []string{want}):
		al.fail(judge.Unmerged, "%s is in %v, and should be in %s", judge.Short(al.l.id), found, want)
	default:
		al.stats["ended_alike"]++
	}
}
