package bench

import (
	"context"
	"fmt"
	"slices"

	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

type pipeline struct {
	Commands int `default:"200" help:"How many to send at once."`
}

func (p *pipeline) accounts() int { return 1 }

func (p *pipeline) run(ctx context.Context, r *rig) error {
	sides, err := r.startOneAccount(ctx)
	if err != nil {
		return err
	}
	for _, side := range sides {
		if err := r.session(side, 0, func(c *client.IMAP) error { return p.runOn(r, side, c) }); err != nil {
			return fmt.Errorf("on side %v: %w", side, err)
		}
	}
	return nil
}

func (p *pipeline) runOn(r *rig, side wire.Side, c *client.IMAP) error {
	f, source := folder{name: fmt.Sprint("From-", side)}, mail.NewSource(r.Seed, r.Mean)
	if _, err := do(c, "CREATE "+f.name, "SELECT "+f.name); err != nil {
		return err
	}
	timed := func(name string, send func(i int), check func(i int, answer client.Result) bool) error {
		for i := range p.Commands {
			send(i)
		}
		began := r.mark()
		for i := range p.Commands {
			if answer, err := c.Wait(); err != nil {
				return err
			} else if !check(i, answer) {
				return fmt.Errorf("%w: %s %d got %+v", errWrong, name, i+1, answer)
			}
		}
		r.figures.add(fmt.Sprintf("%v.%s_s", side, name), r.mark().at.Sub(began.at).Seconds())
		return r.checkFolder(f)
	}

	var uids []uint32
	err := timed("append", func(i int) {
		token := mail.Token(int(side)*p.Commands + i)
		message := source.Message(token)
		f.tokens = append(f.tokens, token)
		c.Send("APPEND %s {%d+}\r\n%s", f.name, len(message), message)
	}, func(_ int, answer client.Result) bool {
		code, ok := answer.Code("APPENDUID")
		uids = append(uids, uint32(code.At(1).Uint()))
		return ok
	})
	if err != nil {
		return err
	}
	if _, shown, err := r.listFolder(side, f); err != nil {
		return err
	} else if i := slices.IndexFunc(f.tokens, func(t mail.Token) bool { return shown[t] != uids[int(t)%p.Commands] }); i >= 0 {
		return fmt.Errorf("%w: APPEND %d was given the UID %d, and has %d", errWrong, i+1, uids[i], shown[f.tokens[i]])
	}

	f.flags = []string{`\Seen`}
	err = timed("store", func(i int) { c.Send(`UID STORE %d +FLAGS (\Seen)`, uids[i]) }, func(i int, answer client.Result) bool {
		told := answer.Messages()
		return r.RivalOnly || len(told) == 1 && told[0].UID == uids[i] && slices.Equal(told[0].Flags, f.flags) // Dovecot tells of several at once
	})
	if err != nil {
		return err
	}
	f.flags = []string{`\Flagged`, `\Seen`}
	return timed("silent_store", func(i int) { c.Send(`STORE %d +FLAGS.SILENT (\Flagged)`, i+1) }, func(_ int, answer client.Result) bool {
		return len(answer.Messages()) == 0
	})
}
