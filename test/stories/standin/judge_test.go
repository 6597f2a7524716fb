package standin_test

import (
	"fmt"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/replication/lodging"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

func (s *story) health() status.Pair {
	side := func(i int) status.Side { return status.NewMonitor(s.Sides[i].Node, "").Side(false) }
	return status.Judge("", [2]status.Side{side(a), side(b)})
}

// command has a side run an account command, and lodge it.
func (s *story) command(side int, text string) {
	r := s.memos[side].(*roster)
	r.mu.Lock()
	r.unshared = append(r.unshared, text)
	r.mu.Unlock()
	s.Sides[side].StandIn().LodgeMemos()
	s.commands = append(s.commands, text)
}

// giveUp is for a story that has just lost its mail on purpose.
func (s *story) giveUp() { clear(s.Fates) }

// judge ends each story that leaves a linked pair. Status is not OK while an acknowledged change is missing, or the guard is up, before or after a restart.
func (s *story) judge() {
	for _, server := range s.Sides {
		if s.T.Failed() || server.Node == nil || server.Dead.Load() || !server.Status().Linked {
			return
		}
	}
	s.Fault.Store(nil)
	s.judgeNow("at the end")
	s.Stop(a)
	s.boot(b)
	s.boot(a)
	time.Sleep(15 * time.Second)
	s.judgeNow("after a last restart")
}

func (s *story) judgeNow(when string) {
	if s.health().Health != status.OK {
		return
	}
	for side, server := range s.Sides {
		if err := server.StandIn().Allows(lodging.Destroy); err != nil {
			s.T.Errorf("%s status says OK, and on side %d %v", when, side, err)
		}
	}
	if missing := s.missing(); len(missing) > 0 {
		s.T.Errorf("%s status says OK, and the pair lacks %q", when, missing)
	}
}

// missing names the acknowledged mail that neither side has, live or deleted, and the commands that neither has taken.
func (s *story) missing() (names []string) {
	kept := map[mailbox.ContentID]bool{}
	for side, server := range s.Sides {
		for _, u := range users {
			s.Must(server.Consult(u, func(a replica.Reader) {
				a.EachMessage(func(m *mailbox.Message) { kept[m.Content] = kept[m.Content] || !m.Gone })
			}))
			for _, m := range s.BinOf(side, u) {
				kept[m.Content] = true
			}
		}
	}
	keepsDeleted := s.KeepDeleted > time.Hour && !s.crowded
	for subject, f := range s.Fates {
		if isUsers := subject.Account == users[0] || subject.Account == users[1]; isUsers && f.Kept && (keepsDeleted || !f.Doomed) && !kept[bodytest.ID([]byte(f.Text))] {
			names = append(names, fmt.Sprint(subject))
		}
	}
	for _, command := range s.commands {
		if !s.memos[a].(*roster).has(command) && !s.memos[b].(*roster).has(command) {
			names = append(names, command)
		}
	}
	return names
}
