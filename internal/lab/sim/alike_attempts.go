package sim

import (
	"io"
	"maps"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// runAttempts is runAlike for one delivery, which the sides take apart for several aliases, by scripts that differ.
func runAttempts(seed uint64, trace io.Writer, stats Stats) error {
	if seed%2 == 1 { // those play the rules of earlier releases
		return nil
	}
	return playAlike(seed, trace, stats, alike.attempts)
}

// attempts must leave one copy in each folder that an attempt chose, but for those where a client has deleted it.
func (al alike) attempts() {
	al.command(al.first, create(workFolder))
	al.settle()
	al.first.sever()
	al.sleep(2 * leaseLength)
	al.l = al.newLetter(al.own, 1000, mailbox.Inbox)

	type taker struct {
		side  *server
		alias string
	}
	taken, filed, deleted := map[taker]bool{}, map[*server][]string{}, map[string]bool{}
	for range 2 + al.rand.IntN(5) {
		s := al.server()
		if has := filed[s]; len(has) > 0 && al.chance(0.3) {
			if folder := pick(al.world, has); !deleted[folder] {
				al.expunge(s, al.own, folder)
				deleted[folder] = true
			}
			continue
		}
		to := taker{s, pick(al.world, []string{"", "sales", "support"})}
		if chosen := al.attempt(s, to.alias); !taken[to] { // a retry that its side knows of changes nothing
			taken[to], filed[s] = true, append(filed[s], chosen...)
		}
	}
	want := map[string]int{}
	for _, folder := range slices.Concat(filed[al.first], filed[al.second]) {
		if !deleted[folder] {
			want[folder] = 1
		}
	}

	al.cross()
	al.heal()
	got := map[string]int{}
	for _, folder := range al.foldersWithMail() {
		got[folder]++
	}
	switch {
	case al.failed:
	case !maps.Equal(got, want):
		al.fail(judge.Unmerged, "%s is in %v, and should be in %v", judge.Short(al.l.id), got, want)
	default:
		al.stats["ended_alike"]++
	}
}

// attempt delivers the letter by a script of its own, and returns the folders that this chose.
func (al alike) attempt(s *server, alias string) (chosen []string) {
	folders := []string{mailbox.Inbox, workFolder, "Junk", "Sent"}
	want := mailbox.Filing{For: mailbox.Recipient{Alias: alias}}
	for _, i := range al.rand.Perm(len(folders))[:1+al.rand.IntN(2)] {
		chosen, want.Copies = append(chosen, folders[i]), append(want.Copies, mailbox.Copy{Folder: folders[i]})
	}
	l := al.l
	l.script = func() mailbox.Filing { return want }
	al.log("THE SCRIPT FOR %q CHOOSES %v", alias, chosen)
	al.do(func(t *task) { al.failed = t.deliver(s, al.own, l) != nil || al.failed })
	return chosen
}
