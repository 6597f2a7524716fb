package dovecot

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// conversations sorts and threads made-up mail, in which ancestors are missing or come late, and subjects and dates collide.
func (c comparison) conversations() {
	for seed := range uint64(20) {
		commands := []string{fmt.Sprint("CREATE ", seed), fmt.Sprint("APPEND ", seed, conversation(rand.New(rand.NewPCG(seed, 0)))), fmt.Sprint("SELECT ", seed)}
		for _, order := range []string{"SORT (DATE)", "SORT (REVERSE SUBJECT)", "SORT (FROM REVERSE ARRIVAL)", "SORT (DISPLAYFROM SIZE)", "SORT (CC TO)",
			"SORT (DISPLAYTO REVERSE DATE)", "THREAD ORDEREDSUBJECT", "THREAD REFERENCES"} {
			commands = append(commands, order+" UTF-8 ALL", "UID "+order+" UTF-8 FROM a")
		}
		for _, command := range commands {
			if got := difference(c.twinbox.ask(1, "t "+command), c.dovecot.ask(1, "t "+command)); got != "" {
				c.t.Errorf("seed %d: %.60s\n%s", seed, command, got)
			}
		}
	}
}

// conversation returns the arguments of one APPEND.
func conversation(r *rand.Rand) string {
	pick := func(choices ...string) string { return choices[r.IntN(len(choices))] }
	address := func() string {
		return pick("ann@x.test", "Bob <bob@y.test>", `"zoe, A" <ANN@a.test>`, "=?utf-8?q?=C3=89mile?= <e@x.test>, ann@x.test", "carl@x.test (Al)", "eve <e@y.test>")
	}
	moment := func() time.Time {
		return time.Unix(1e9+r.Int64N(30)*1800, 0).In(time.FixedZone("", (r.IntN(5)-2)*5400))
	}
	var ancestors [60][]string
	var messages []string
	for i := range ancestors {
		header := fmt.Sprintf("Message-ID: <%d@x.test>\r\nFrom: %s\r\n", i, address())
		if parent := r.IntN(i + 1); parent < i && r.IntN(4) > 0 {
			ancestors[i] = append(ancestors[i], ancestors[parent]...)
			ancestors[i] = append(ancestors[i], fmt.Sprintf("<%d@x.test>", parent))
			if r.IntN(5) == 0 {
				header += fmt.Sprintf("In-Reply-To: <%d@x.test>\r\n", parent)
			} else {
				header += "References: " + strings.Join(ancestors[i], pick(" ", "\r\n\t")) + "\r\n"
			}
		}
		for _, field := range [][2]string{{"To", address()}, {"Cc", address()}, {"Date", moment().Format(time.RFC1123Z)},
			{"Subject", pick("", "", "Re: ", "RE: fwd: ", "[list] ", "[list] Re[2]: ") + pick("a", "A", "b  c", "B c", "é", "e", "f", "g", "h", "[i]", "")}} {
			if r.IntN(8) > 0 {
				header += field[0] + ": " + field[1] + "\r\n"
			}
		}
		if r.IntN(3) > 0 {
			messages = append(messages, moment().Format(` "02-Jan-2006 15:04:05 -0700" `)+literal(header+"\r\n"))
		}
	}
	r.Shuffle(len(messages), func(i, j int) { messages[i], messages[j] = messages[j], messages[i] })
	return strings.Join(messages, "")
}
