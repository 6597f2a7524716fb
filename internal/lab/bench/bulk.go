package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

type bulk struct {
	Messages int     `default:"50000" help:"In the folder."`
	Side     string  `enum:"a,b" default:"a" help:"Where the commands go. The account's home is a, so there they go to the leader."`
	Rate     float64 `default:"50" help:"Deliveries a second to the same account meanwhile. Another session on each side asks about it all the time."`
	Aged     bool    `help:"First delete as many messages again, in runs of any length, and give the rest mixed flags and keywords."`
	Apart    bool    `help:"Cut the link before the commands, and check only their side until the end."`
}

func (b *bulk) accounts() int { return 1 }

// folder is what a folder should hold.
type folder struct {
	name   string
	tokens []mail.Token // in the order of their UIDs
	flags  []string
	others map[mail.Token][]string // flags that only some have
}

func (b *bulk) run(ctx context.Context, r *rig) error {
	sides, err := r.startOneAccount(ctx)
	if err != nil {
		return err
	}
	side := sides[0]
	if b.Side == "b" {
		side = sides[len(sides)-1]
	}
	c, err := r.login(side, 0)
	if err != nil {
		return err
	}
	defer c.Close()
	if _, err := do(c, "CREATE Large", "CREATE Copies", "CREATE Moved"); err != nil {
		return err
	}
	large, err := b.fill(ctx, r, c)
	if err != nil {
		return err
	}
	if b.Aged {
		if large, err = b.age(r, c, large); err != nil {
			return err
		}
	}
	if b.Apart {
		r.wire.Cut()
		r.only = &side
		if _, err := c.Do("CREATE Apart"); err != nil { // which waits for the lease to run out
			return err
		}
	}
	r.figures.add("messages", b.Messages)
	seen := func(name string) folder { return folder{name, large.tokens, []string{`\Seen`}, large.others} }
	for _, step := range []struct {
		name, in, command string
		expunges          int
		leaves            []folder
	}{
		{"store", "Large", `STORE 1:* +FLAGS.SILENT (\Seen)`, 0, []folder{seen("Large")}},
		{"copy", "Large", "COPY 1:* Copies", 0, []folder{seen("Copies")}},
		{"move", "Large", "MOVE 1:* Moved", b.Messages, []folder{{name: "Large"}, seen("Moved")}},
		{"mark", "Moved", `STORE 1:* +FLAGS.SILENT (\Deleted)`, 0, nil},
		{"expunge", "Moved", "EXPUNGE", b.Messages, []folder{{name: "Moved"}, seen("Copies")}},
	} {
		r.say("%s", step.command)
		if _, err := c.Do("SELECT %s", step.in); err != nil {
			return err
		}
		var answer client.Result
		expunges, others := 0, 0
		err := b.amongOthers(ctx, r, step.name, step.in, func() (err error) {
			c.Send("%s", step.command)
			answer.Done, err = c.WaitEach(func(line client.Response) {
				switch line.Kind {
				case "EXPUNGE":
					expunges++
				case "OK":
					answer.Untagged = append(answer.Untagged, line)
				default:
					others++
				}
			})
			return err
		})
		if err == nil && (expunges != step.expunges || others > 2) { // Dovecot lists new flags, and says what is recent
			err = fmt.Errorf("%w: %d expunges and %d other lines", errWrong, expunges, others)
		}
		if err == nil && (step.name == "copy" || step.name == "move") {
			err = checkCopyUID(answer, b.Messages)
		}
		for i := 0; err == nil && i < len(step.leaves); i++ {
			err = r.checkFolder(step.leaves[i])
		}
		if err != nil {
			return fmt.Errorf("%s: %w", step.command, err)
		}
	}
	if b.Apart && !r.RivalOnly {
		healed := r.mark()
		r.only = nil
		r.wire.Heal()
		if err := r.awaitSafe(ctx, healed); err != nil {
			return err
		}
		r.figures.add("catch_up_s", time.Since(healed.at).Seconds())
		if err := r.checkFolder(seen("Copies")); err != nil {
			return err
		}
	}
	if r.pair != nil {
		r.figures.add("peak_rss_mib", float64(max(r.pair.A.Usage().PeakRSS, r.pair.B.Usage().PeakRSS))/mebibyte)
	}
	return nil
}

// startOneAccount starts the pair, and returns the sides to use. Dovecot answers without its peer, which
// then takes minutes to catch up and slows it meanwhile. So it is measured at its best: on one side, with the link cut.
func (r *rig) startOneAccount(ctx context.Context) ([]wire.Side, error) {
	if r.slow(r.wire); r.RivalOnly {
		r.wire.Cut()
	}
	return r.sidesInUse(), r.start(ctx)
}

func (r *rig) sidesInUse() []wire.Side {
	if r.RivalOnly {
		return []wire.Side{wire.A}
	}
	if r.only != nil {
		return []wire.Side{*r.only}
	}
	return []wire.Side{wire.A, wire.B}
}

// fill gives the folder Large its mail. Ours is delivered, as mail that was appended would lie together in the metadata.
// It makes no such difference to Dovecot, whose deliveries to one folder are slow.
func (b *bulk) fill(ctx context.Context, r *rig, c *client.IMAP) (large folder, err error) {
	began, source, large := r.mark(), mail.NewSource(r.Seed, 1000), folder{name: "Large"}
	n := b.Messages
	if b.Aged {
		n *= 2
	}
	if r.RivalOnly {
		const perAppend = 1000
		for first := 0; first < n && err == nil; first += perAppend {
			var text strings.Builder
			for i := first; i < min(first+perAppend, n); i++ {
				message := source.Message(mail.Token(i))
				fmt.Fprintf(&text, " {%d+}\r\n%s", len(message), message)
			}
			_, err = c.Do("APPEND Large%s", text.String())
		}
	} else {
		to := strings.Replace(r.user(0), "@", "+Large@", 1)
		err = r.each(ctx, "delivering", n, func(ctx context.Context, i int) error {
			_, err := r.sender.Deliver(ctx, wire.A, to, func() []byte { return source.Message(mail.Token(i)) })
			return err
		})
		if err == nil {
			err = r.awaitSafe(ctx, began)
		}
	}
	if err != nil {
		return large, err
	}
	if large.tokens, _, err = r.listFolder(wire.A, large); err != nil {
		return large, err
	}
	sorted := slices.Compact(slices.Sorted(slices.Values(large.tokens)))
	if len(large.tokens) != n || len(sorted) != n {
		return large, fmt.Errorf("%w: the folder has %d messages, and %d different ones", errWrong, len(large.tokens), len(sorted))
	}
	return large, r.checkFolder(large)
}

// age deletes half of the folder's mail, and flags some of the rest.
func (b *bulk) age(r *rig, c *client.IMAP, large folder) (folder, error) {
	all, marks := large.tokens, map[string][]string{}
	large.tokens, large.others = nil, map[mail.Token][]string{}
	for i, deleting := 0, false; i < len(all); i++ {
		deleting = deleting != (r.intN(1+i%100) == 0)
		if deleting && len(all)-i > b.Messages-len(large.tokens) || len(large.tokens) == b.Messages {
			marks[`\Deleted`] = append(marks[`\Deleted`], strconv.Itoa(i+1))
			continue
		}
		large.tokens = append(large.tokens, all[i])
		for rarity, flag := range []string{`\Answered`, "$NotJunk", `\Flagged`, "$Forwarded", "$Label1"} {
			if r.intN(3<<rarity) == 0 {
				marks[flag], large.others[all[i]] = append(marks[flag], strconv.Itoa(i+1)), append(large.others[all[i]], flag)
			}
		}
	}
	commands := []string{"SELECT Large"}
	for flag, numbers := range marks {
		for some := range slices.Chunk(numbers, 50) { // so that they have many modseqs
			commands = append(commands, fmt.Sprintf("STORE %s +FLAGS.SILENT (%s)", strings.Join(some, ","), flag))
		}
	}
	if _, err := do(c, append(commands, "EXPUNGE")...); err != nil {
		return large, err
	}
	return large, r.checkFolder(large)
}

// amongOthers times a command, and the account's deliveries and other sessions meanwhile.
func (b *bulk) amongOthers(ctx context.Context, r *rig, name, in string, command func() error) error {
	var deliveries, sessions load.Latencies
	others, failed := errgroup.WithContext(ctx)
	running, stop := context.WithCancel(failed)
	defer stop()
	for _, side := range r.sidesInUse() {
		c, err := r.login(side, 0)
		if err != nil {
			return err
		}
		defer c.Close()
		if _, err := c.Do("SELECT INBOX"); err != nil {
			return err
		}
		others.Go(func() error {
			for i := 0; load.Sleep(running, 10*time.Millisecond) == nil; i++ {
				began := time.Now()
				if _, err := c.Do("%s", []string{"NOOP", "STATUS " + in + " (MESSAGES UNSEEN)"}[i%2]); err != nil {
					return err
				}
				sessions.Add(began, time.Since(began))
			}
			return nil
		})
	}
	others.Go(func() error {
		err := load.Pace(running, b.Rate, func(due time.Time) error {
			_, _, err := r.deliver(ctx, r.sidesInUse()[r.intN(len(r.sidesInUse()))], 0, tally.Small)
			deliveries.Add(due, time.Since(due))
			return err
		})
		if errors.Is(err, context.Canceled) {
			return nil
		}
		return err
	})
	from := r.mark()
	err := command()
	to := r.mark()
	stop()
	if err := errors.Join(err, others.Wait()); err != nil {
		return err
	}
	r.figures.add(name+"_s", to.at.Sub(from.at).Seconds())
	if r.pair != nil {
		r.figures.add(name+"_cpu_s", (to.cpu - from.cpu).Seconds())
	}
	for _, waits := range []struct {
		of string
		*load.Latencies
	}{{"session", &sessions}, {"delivery", &deliveries}} {
		if waits.Len() > 0 {
			r.figures.add(name+"_"+waits.of+"_max_ms", milliseconds(waits.Quantile(1)))
		}
	}
	return nil
}

func checkCopyUID(answer client.Result, want int) error {
	code, _ := answer.Code("COPYUID")
	for _, text := range []string{code.At(1).String(), code.At(2).String()} {
		set, err := client.ParseSet(text)
		n := 0
		for _, run := range set {
			n += int(run.Last-run.First) + 1
		}
		if err != nil || n != want {
			return fmt.Errorf("%w: COPYUID names %d messages", errWrong, n)
		}
	}
	return nil
}

// checkFolder wants each side to show at once what a folder should hold, and under the same UIDs.
func (r *rig) checkFolder(want folder) error {
	numbers := make([]map[mail.Token]uint32, len(r.sidesInUse()))
	var checks errgroup.Group
	for i, side := range r.sidesInUse() {
		checks.Go(func() (err error) {
			var tokens []mail.Token
			if tokens, numbers[i], err = r.listFolder(side, want); err == nil && !slices.Equal(tokens, want.tokens) {
				err = fmt.Errorf("%w: %s on side %v has %d messages, not these %d", errWrong, want.name, side, len(tokens), len(want.tokens))
			}
			return err
		})
	}
	if err := checks.Wait(); err != nil || maps.Equal(numbers[0], numbers[len(numbers)-1]) {
		return err
	}
	return fmt.Errorf("%w: the sides number %s differently", errWrong, want.name)
}

// listFolder returns a folder's messages, which must all have its flags.
func (r *rig) listFolder(side wire.Side, f folder) (tokens []mail.Token, uids map[mail.Token]uint32, err error) {
	uids = map[mail.Token]uint32{}
	err = r.session(side, 0, func(c *client.IMAP) (wrong error) {
		if _, err := c.Do("EXAMINE %s", f.name); err != nil {
			return err
		}
		c.Send("UID FETCH 1:* (FLAGS %s", tokenItem[1:])
		_, err := c.WaitEach(func(line client.Response) {
			if m := line.Message(); line.Kind == "FETCH" && m.Body != nil {
				token, ok := mail.TokenOf(m.Body)
				if tokens, uids[token] = append(tokens, token), m.UID; !ok || !slices.Equal(slices.Sorted(slices.Values(m.Flags)), slices.Sorted(slices.Values(slices.Concat(f.flags, f.others[token])))) {
					wrong = fmt.Errorf("%w: UID %d of %s on side %v has the flags %v and the header %q", errWrong, m.UID, f.name, side, m.Flags, m.Body)
				}
			}
		})
		return errors.Join(err, wrong)
	})
	return tokens, uids, err
}
