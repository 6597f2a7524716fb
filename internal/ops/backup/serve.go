package backup

import (
	"context"
	"io"
	"strconv"
	"strings"
	"sync"

	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/storage/migrate"
)

// A request lists the files that the caller has. These names in it are none, and an earlier release passes over them.
const (
	// soundItem asks for an item of that name after each file that was sound, with the file's stamp.
	soundItem = ".sound"
	// completeItem says that the caller's last backup lacked no mail.
	completeItem = ".complete"
)

// outcome ends the server's answer, after the files that it has sent.
type outcome struct {
	Same       []string // the files that the caller has
	Lack       lack     // the server looks, as the caller may be unable to read what it has stored
	Filling    node.Filling
	Doubted    []string // for the manifest
	DataFormat int      // 0 from 1.3.0
}

// Path is that of the call which Serve serves.
const Path = transfer.Prefix + "backup"

// Serve lets Take copy a node.
func Serve(m *transfer.Mux, n *node.Node) {
	m.Handle("backup", func(ctx context.Context, r transfer.Reader, w *transfer.Writer) error {
		a := answer{to: w, end: outcome{DataFormat: migrate.Format}}
		if err := r.Read(&a.has, nil); err != nil {
			return err
		}
		search := node.Thorough
		if a.asked(completeItem) {
			search = node.IfListed
		}
		a.end.Filling = n.Filling(ctx) // first, as a rebuild may end meanwhile
		return n.Backup(ctx, search, a.write)
	})
}

type answer struct {
	to  *transfer.Writer
	has map[string]file
	end outcome
}

func (a *answer) asked(item string) bool {
	_, found := a.has[item]
	return found
}

func (a *answer) write(c *node.Copy) error {
	var wanted []node.File
	for _, f := range c.Files {
		same, err := a.holds(f)
		if err != nil {
			return err
		} else if same {
			a.end.Same = append(a.end.Same, f.Name)
		} else {
			wanted = append(wanted, f)
		}
	}
	if err := a.sendAll(wanted); err != nil {
		return err
	}
	lacking, err := c.Lacking()
	a.end.Lack = lackOf(lacking)
	if err != nil {
		a.end.Lack.Unknown = err.Error() // the copy is still worth keeping
	}
	if a.end.Filling == node.Refilling && len(lacking) == 0 && err == nil { // the peer has sent the rest
		a.end.Filling = node.Filled
	}
	return a.to.Record(a.end)
}

// holds reports whether the caller has a file.
func (a *answer) holds(f node.File) (bool, error) {
	has := a.has[f.Name]
	switch {
	case has.SHA256 == "" || has.Size != f.Size:
		return false, nil
	case f.Unique:
		return true, nil
	case f.Stamp != 0 && a.asked(soundItem):
		return f.Stamp == has.Stamp, nil
	}
	ours := newTally()
	_, err := f.Copy(ours)
	return ours.file().sameBytes(has), err
}

// outgoing is a file that is being read and checked, ahead of its turn.
type outgoing struct {
	node.File
	content *relay
	sound   bool // once the content has ended
}

func (a *answer) sendAll(files []node.File) error {
	const filesAhead, bytesAhead = 4, 16 << 20
	ctx, cancel := context.WithCancel(context.Background())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	var ahead []*outgoing
	for ; len(files)+len(ahead) > 0; ahead = ahead[1:] {
		for ; len(files) > 0 && len(ahead) < filesAhead; files = files[1:] {
			f := &outgoing{File: files[0], content: newRelay(ctx, bytesAhead)}
			ahead = append(ahead, f)
			readers.Go(func() {
				var err error
				f.sound, err = f.Copy(f.content)
				f.content.end(err)
			})
		}
		if err := a.send(ahead[0]); err != nil {
			return err
		}
	}
	return nil
}

func (a *answer) send(f *outgoing) error {
	if err := f.content.await(); err != nil && err != io.EOF { // within a file, the stream can't say why it ends
		return err
	}
	if err := a.to.File(f.Name, f.Size, f.content); err != nil {
		return err
	}
	_, err := io.Copy(io.Discard, f.content)
	switch {
	case err != nil:
		return err
	case !f.sound:
		a.end.Doubted = append(a.end.Doubted, f.Name)
	case a.asked(soundItem):
		stamp := strconv.FormatInt(f.Stamp, 10)
		return a.to.File(soundItem, int64(len(stamp)), strings.NewReader(stamp))
	}
	return nil
}
