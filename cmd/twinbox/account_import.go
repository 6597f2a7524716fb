package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/roster"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/support/amount"
)

type accountImportCommand struct {
	directoryFlags
	File *os.File `arg:"" help:"A Dovecot passwd-file, or - for standard input. An extra field pair=NAME places an account."`
}

func (c accountImportCommand) Run() error {
	defer c.File.Close()
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		former, err := c.formerOwners()
		if err = cmp.Or(err, d.AddFormerOwners(ctx, former)); err != nil {
			return fmt.Errorf("carrying over the names that have had other owners: %w", err)
		}
		lines, complaints, finish := showProgress(c.File)
		n, err := d.Import(ctx, lines, func(line int, err error) { fmt.Fprintf(complaints, "line %d: %v\n", line, err) })
		finish()
		fmt.Printf("%s added, %d there already, %s\n", amount.Count(n.Added, "account"), n.Present, amount.Count(n.Bad, "bad line"))
		switch {
		case err != nil:
			return fmt.Errorf("the import broke off, and resumes if you run it again: %w", err)
		case n.Bad > 0:
			return fmt.Errorf("skipped %s; repair the file, and run the import again", amount.Count(n.Bad, "line"))
		}
		return nil
	})
}

// formerOwners reads the history that a lone pair keeps beside its account file, if there is one.
func (c accountImportCommand) formerOwners() ([]auth.Removed, error) {
	if c.File == os.Stdin {
		return nil, nil
	}
	return roster.Files{Accounts: c.File.Name()}.FormerOwners()
}

// showProgress draws a bar as a file is read, if somebody is watching. Text for messages goes above the bar.
func showProgress(file *os.File) (_ io.Reader, messages io.Writer, finish func()) {
	info, err := file.Stat()
	if err != nil || info.Size() == 0 || !term.IsTerminal(int(os.Stderr.Fd())) {
		return file, os.Stderr, func() {}
	}
	screen := mpb.New(mpb.WithOutput(os.Stderr))
	bar := screen.AddBar(0, mpb.PrependDecorators(decor.Percentage()), mpb.AppendDecorators(decor.AverageETA(decor.ET_STYLE_GO)))
	bar.SetTotal(info.Size(), false)
	return io.TeeReader(file, barWriter{bar}), screen, func() {
		bar.Abort(true)
		screen.Wait()
	}
}

type barWriter struct{ bar *mpb.Bar }

func (w barWriter) Write(p []byte) (int, error) {
	w.bar.IncrBy(len(p))
	return len(p), nil
}
