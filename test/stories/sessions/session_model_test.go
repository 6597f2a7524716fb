package sessions_test

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
)

var sessionSeeds = flag.Int("session-seeds", 8, "how many seeds TestSessionsAreToldTheTruth tries")

// Two IMAP sessions on side a change INBOX, while the link flaps, bodies rot, and both sides take and show mail. So UIDs are
// promoted and withdrawn at any point of a command. Nobody else changes anything, so each OK and NO says just what must come of it.
func TestSessionsAreToldTheTruth(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for seed := range *sessionSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) { playSessions(r, uint64(seed)) })
		})
	}
}

// mailModel is what the answers have promised. It knows a message by its size.
type mailModel struct {
	*rig.Rig
	random  *rand.Rand
	sizes   map[int]int             // by UID
	flags   map[int]map[string]bool // of those in INBOX; absent for one that has never been named
	left    map[int]bool
	filed   map[string][]int
	history []string
}

// modelSession is a client's cache.
type modelSession struct {
	*rig.Client
	uids  []int // by sequence number; 0 until it is known
	flags map[int]string
	told  []int // UIDs that have gone
	saved []int
}

func playSessions(r *rig.Rig, seed uint64) {
	m := &mailModel{Rig: r, random: rand.New(rand.NewPCG(seed, 0)), sizes: map[int]int{}, flags: map[int]map[string]bool{}, left: map[int]bool{}, filed: map[string][]int{}}
	account := rig.AccountAt(int(seed % 2))
	r.Pair()
	rig.RunCommands(r, a, "team", "SETACL Junk "+account+" lrswit", "SETACL Trash "+account+" lrswit")
	r.Wire.SetRoundTrip(40 * time.Millisecond)
	defer func() {
		if r.T.Failed() {
			r.T.Log("\n" + strings.Join(m.history, "\n"))
		}
	}()
	var sessions [2]*modelSession
	for i := range sessions {
		sessions[i] = &modelSession{Client: rig.RunCommands(r, a, account, "UNSELECT"), flags: map[int]string{}}
		m.run(sessions[i], []string{"CAPABILITY", "ENABLE QRESYNC"}[i])
		m.run(sessions[i], "SELECT INBOX")
	}
	var delivered []int
	weather := rand.New(rand.NewPCG(seed, 1))
	stop := r.Every(700*time.Millisecond, func(int, *sync.WaitGroup) {
		switch weather.IntN(12) {
		case 0, 1:
			r.Wire.Cut()
			time.Sleep(time.Duration(weather.IntN(3000)) * time.Millisecond)
		case 2:
			r.Wire.Limit([]int{0, 64 << 10}[weather.IntN(2)])
			r.Wire.Repair()
		case 3, 4:
			if s := r.Sides[a].Status(); s.Linked && s.CaughtUp && s.Backlog.Accounts == 0 && r.Sides[b].Status().Backlog.Accounts == 0 && len(delivered) > 0 {
				r.Wire.Cut()
				r.DamageBody(a, account, fmt.Sprintf("%4d", max(0, len(delivered)-1-weather.IntN(4))))
			}
		default:
			side, count, size := weather.IntN(2), 1, []int{1000, 1000, 100 << 10}[weather.IntN(3)]
			if seed%4 == 3 && len(delivered) < 500 && weather.IntN(4) == 0 {
				count, size = 420, 1000
			}
			var all sync.WaitGroup
			for range count {
				name, noise := fmt.Sprintf("%4d", len(delivered)), size+len(delivered)
				delivered = append(delivered, len(name+"\n")+noise)
				all.Go(func() { r.Must(r.Send(side, account, name, noise)) })
			}
			all.Wait()
			_, _ = r.List(side, account) // showing it is what matters
		}
	})
	for range 150 {
		time.Sleep(time.Duration(m.random.IntN(800<<(seed/8%4))) * time.Millisecond)
		if !m.step(sessions[(int(seed/4)+m.random.IntN(8)/7)%2]) { // one session hears of things late
			r.T.Skip("an answer has left the outcome open")
		}
	}
	stop()
	r.RejoinAtFullSpeed()
	r.Settle()
	m.compare(account, delivered)
	for _, s := range sessions {
		m.run(s, "NOOP")
		m.learn(s)
		cached := maps.Clone(s.flags)
		m.run(s, "FETCH 1:* FLAGS")
		_, shown, err := rig.Inbox(r.T.Context(), r.Sides[a].Node, account)
		if r.Must(err); len(shown) != len(s.uids) || !maps.Equal(cached, s.flags) {
			r.T.Errorf("of %d messages, a session had %v, and now has %v", len(shown), cached, s.flags)
		}
	}
}

// step sends one command, or a few by UID at once. It reports false if nobody can say what they have done.
func (m *mailModel) step(s *modelSession) bool {
	m.learn(s)
	var commands []string
	var named [][]int
	byUID := m.random.IntN(3) > 0 || len(s.uids) == 0
	for more := true; more; more = byUID && m.random.IntN(3) == 0 {
		set, uids := m.pickSet(s, byUID, len(commands) == 0)
		verbs := []string{`STORE % +FLAGS (\Deleted)`, `STORE % +FLAGS (\Flagged)`, `STORE % -FLAGS (\Flagged)`, "COPY % Trash", "MOVE % Junk",
			"FETCH % BODY.PEEK[]<0.1>", "FETCH % BODY.PEEK[]<0.1>", "FETCH % FLAGS", "NOOP", "EXPUNGE", "STATUS Sent (MESSAGES)",
			"COPY % " + rig.Teams + "Trash", "MOVE % " + rig.Teams + "Junk", "FETCH % BODY[]<0.1>"}
		if set != "1:*" {
			verbs = append(verbs, `STORE % -FLAGS (\Deleted)`)
		}
		if byUID && set != "1:*" {
			verbs = append(verbs, "EXPUNGE %", "SEARCH RETURN (SAVE ALL) UID %")
		}
		command := verbs[m.random.IntN(len(verbs))]
		if byUID && strings.Contains(command, "%") {
			command = "UID " + command
		}
		commands, named = append(commands, strings.Replace(command, "%", set, 1)), append(named, uids)
	}
	go io.WriteString(s, "tag "+strings.Join(commands, "\r\ntag ")+"\r\n")
	for i, command := range commands {
		if strings.Contains(command, "$") {
			named[i] = s.saved
		}
		switch status := m.hear(s, command); {
		case status == "OK":
			m.carryOut(command, named[i])
		case status == "BAD":
			m.T.Fatalf("%s got BAD", command)
		case status != "NO", len(named[i]) > 384 && !strings.Contains(command, "COPY"):
			return false
		}
	}
	return true
}

func (m *mailModel) pickSet(s *modelSession, byUID, first bool) (set string, uids []int) {
	switch n := m.random.IntN(10); {
	case n == 0 && first && len(s.uids) > 0:
		return "1:*", slices.Clone(s.uids)
	case n == 1 || len(s.uids) == 0:
		return "$", nil
	}
	var numbers []string
	for range 1 + m.random.IntN(3) {
		at := len(s.uids) - 1 - m.random.IntN(min(len(s.uids), 6))
		number, uid := at+1, s.uids[at]
		if byUID && len(s.told) > 0 && m.random.IntN(8) == 0 {
			uid = s.told[len(s.told)-1]
		}
		if byUID {
			number = uid
		}
		numbers, uids = append(numbers, strconv.Itoa(number)), append(uids, uid)
	}
	return strings.Join(numbers, ","), uids
}

func (m *mailModel) carryOut(command string, uids []int) {
	var sizes []int
	for _, uid := range uids {
		sizes = append(sizes, m.sizes[uid])
	}
	if command == "EXPUNGE" {
		sizes = slices.Collect(maps.Keys(m.flags))
	}
	words := strings.Fields(strings.TrimPrefix(command, "UID "))
	for _, size := range slices.Compact(slices.Sorted(slices.Values(sizes))) {
		if m.left[size] || size == 0 {
			continue
		}
		if m.flags[size] == nil {
			m.flags[size] = map[string]bool{}
		}
		switch words[0] {
		case "STORE":
			m.flags[size][strings.Trim(words[3], "()")] = words[2][0] == '+'
		case "COPY", "MOVE":
			m.filed[words[2]], m.left[size] = append(m.filed[words[2]], size), words[0] == "MOVE"
		case "EXPUNGE":
			m.left[size] = m.flags[size][`\Deleted`]
		}
	}
}

// learn asks about new mail, in a way that tells of no expunge.
func (m *mailModel) learn(s *modelSession) {
	for at := slices.Index(s.uids, 0); at >= 0; at = slices.Index(s.uids, 0) {
		set := fmt.Sprint("FETCH ", at+1, ":", len(s.uids))
		m.run(s, set+" (UID FLAGS)")
		m.run(s, set+" (UID RFC822.SIZE)")
	}
}

func (m *mailModel) run(s *modelSession, command string) {
	fmt.Fprintf(s, "tag %s\r\n", command)
	if status := m.hear(s, command); status == "" {
		m.T.Fatalf("%s got no answer", command)
	}
}

// hear reads a command's responses into the session's cache, and returns its status.
func (m *mailModel) hear(s *modelSession, command string) (status string) {
	m.history = append(m.history, fmt.Sprintf("%s %p %.100s", time.Now().Format("04:05.000"), s, command))
	number := func(re *regexp.Regexp, line string) (n int) {
		if found := re.FindStringSubmatch(line); found != nil {
			n, _ = strconv.Atoi(found[1])
		}
		return n
	}
	remove := func(at int) {
		if at < 0 || at >= len(s.uids) || strings.HasPrefix(command, "FETCH") || strings.HasPrefix(command, "STORE") {
			m.T.Fatalf("%s told of an expunge at place %d of %d", command, at+1, len(s.uids))
		}
		if uid := s.uids[at]; m.sizes[uid] != 0 {
			s.told = append(s.told, uid)
		}
		delete(s.flags, s.uids[at])
		s.uids = slices.Delete(s.uids, at, at+1)
	}
	if strings.Contains(command, "SAVE") {
		s.saved = nil
	}
	for {
		line, err := s.In.ReadString('\n')
		if err != nil {
			return ""
		}
		if strings.HasSuffix(line, "{1}\r\n") {
			s.In.Discard(1)
		}
		m.history = append(m.history, fmt.Sprintf("    %.100q", line))
		n := number(rig.Untagged, line)
		switch {
		case strings.HasPrefix(line, "tag "):
			return strings.Fields(line)[1]
		case strings.HasPrefix(line, "* ESEARCH"):
			s.saved = rig.ListedUIDs(line)
		case strings.HasPrefix(line, "* VANISHED"):
			for _, uid := range rig.ListedUIDs(line) {
				if !slices.Contains(s.uids, uid) {
					uid = 0
				}
				remove(slices.Index(s.uids, uid))
			}
		case strings.HasSuffix(line, " EXISTS\r\n"):
			if n < len(s.uids) {
				m.T.Fatalf("%q after %d", line, len(s.uids))
			}
			s.uids = append(s.uids, make([]int, n-len(s.uids))...)
		case strings.HasSuffix(line, " EXPUNGE\r\n"):
			remove(n - 1)
		case n > len(s.uids):
			m.T.Fatalf("%q among %d", line, len(s.uids))
		case n > 0:
			if uid := number(rig.FetchedUID, line); uid != 0 && s.uids[n-1] != 0 && s.uids[n-1] != uid {
				m.T.Fatalf("%q was UID %d", line, s.uids[n-1])
			} else if uid != 0 && strings.HasSuffix(command, "(UID FLAGS)") {
				s.uids[n-1] = uid
			}
			uid := s.uids[n-1]
			if size := number(rig.SizeItem, line); size != 0 && m.sizes[uid] != 0 && m.sizes[uid] != size {
				m.T.Fatalf("%q had the size %d", line, m.sizes[uid])
			} else if size != 0 {
				m.sizes[uid] = size
			}
			if flags := rig.FlagsItem.FindStringSubmatch(line); flags != nil && uid != 0 {
				s.flags[uid] = flags[1]
			}
		}
	}
}

// compare holds both sides to the model.
func (m *mailModel) compare(account string, delivered []int) {
	m.filed["INBOX"] = slices.DeleteFunc(delivered, func(size int) bool { return m.left[size] })
	for side := range m.Sides {
		for _, folder := range []string{"INBOX", "Junk", "Trash", rig.Teams + "Junk", rig.Teams + "Trash"} {
			owner := account
			name, shared := strings.CutPrefix(folder, rig.Teams)
			if shared {
				owner = "team"
			}
			_, shown, err := rig.ReadFolder(m.T.Context(), m.Sides[side].Node, owner, name)
			m.Must(err)
			surplus := map[int]int{}
			for _, size := range m.filed[folder] {
				surplus[size]--
			}
			for _, e := range shown {
				surplus[int(e.Size)]++
				for _, flag := range []string{`\Deleted`, `\Flagged`} {
					if has := slices.Contains(e.Flags, flag); folder == "INBOX" && has != m.flags[int(e.Size)][flag] {
						m.T.Errorf("on side %d, the message of size %d has %v", side, e.Size, e.Flags)
					}
				}
			}
			if maps.DeleteFunc(surplus, func(_, n int) bool { return n == 0 }); len(surplus) > 0 {
				m.T.Errorf("%s of side %d has so many too many of these sizes: %v", folder, side, surplus)
			}
		}
	}
}
