package node_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// answer returns all the responses to a command.
func (c *client) answer(command string) string {
	fmt.Fprintf(c, "t %s\r\n", command)
	var all strings.Builder
	for {
		line, err := c.in.ReadString('\n')
		if all.WriteString(line); err != nil || strings.HasPrefix(line, "t ") {
			return all.String()
		}
	}
}

// lastNumber returns the number after the last occurrence of a label, or "".
func lastNumber(label, text string) string {
	found := regexp.MustCompile(label+` (\d+)`).FindAllStringSubmatch(text, -1)
	if found == nil {
		return ""
	}
	return found[len(found)-1][1]
}

// A QRESYNC client caches a UID on a, crosses to b while the sides are apart, and stays connected there while they converge.
func TestBugH4ACacheThatCrossedWhileApartLosesThePeersUID(t *testing.T) {
	t.Parallel()
	for _, next := range []string{"NOOP", "FETCH 1 FLAGS"} {
		atEachHome(t, next, func(r *rig, account string) {
			r.must(r.send(a, account, "old", 100))
			r.must(r.read(a, account))
			r.settle()
			r.part()
			r.must(r.send(a, account, "on a", 100))
			r.must(r.send(b, account, "on b", 100))
			c := runCommands(r, a, account, "UNSELECT", "ENABLE QRESYNC")
			said := c.answer("SELECT INBOX") + c.answer("FETCH * UID")
			validity, stray := lastNumber("UIDVALIDITY", said), lastNumber("UID", said)
			resync := func() string {
				c = runCommands(r, b, account, "UNSELECT", "ENABLE QRESYNC")
				return c.answer(fmt.Sprintf("SELECT INBOX (QRESYNC (%s %s))", validity, lastNumber("HIGHESTMODSEQ", said)))
			}
			said += resync()
			r.rejoin()
			r.settle()
			time.Sleep(time.Second)

			live := c.answer(next)
			if said += live; next != "NOOP" && strings.Contains(live, "VANISHED") {
				r.t.Errorf("a FETCH by sequence number got %q", live)
			}
			said += resync()
			var vanished []string
			for line := range strings.Lines(strings.ReplaceAll(said, "(EARLIER) ", "")) {
				for _, uid := range listedUIDs(line) {
					vanished = append(vanished, fmt.Sprint(uid))
				}
			}
			if !slices.Contains(vanished, stray) {
				r.t.Errorf("the cache still has UID %s after\n%s", stray, said)
			}
		})
	}
}
