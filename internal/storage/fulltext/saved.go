package fulltext

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// Each pass saves the listings of large folders, as reading their entries would be most of a first search. Such a file is one piece: a modseq, and the rows.
const (
	listingSuffix            = ".uids"
	modSeqSize, savedRowSize = 8, 32
)

func listingFile(id mailbox.FolderID) string { return fmt.Sprintf("%x%s", uint64(id), listingSuffix) }

func (a *account) saveListing(id mailbox.FolderID, l *listing) error {
	if err := a.makeDir(); err != nil {
		return err
	}
	le := binary.LittleEndian
	piece := le.AppendUint64(make([]byte, 0, modSeqSize+savedRowSize*len(l.rows)+sumSize), uint64(l.modSeq))
	for _, r := range l.rows {
		piece = le.AppendUint32(le.AppendUint32(piece, uint32(r.uid)), r.size)
		piece = append(le.AppendUint64(piece, r.digest), r.key[:]...)
	}
	return a.create(listingFile(id), func(w io.Writer) error {
		_, err := w.Write(le.AppendUint32(piece, sealOf(listingFile(id)).sum(piece, 0)))
		return err
	})
}

// savedListing returns nil if there is no sound one.
func (a *account) savedListing(id mailbox.FolderID) *listing {
	file, err := a.FS.Open(a.path(listingFile(id)))
	if err != nil {
		return nil
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size()%savedRowSize != modSeqSize+sumSize {
		return nil
	}
	r := reader{file: file, seal: sealOf(listingFile(id)), turn: backend.Unpaced}
	piece, err := r.piece(&r.buffer, 0, uint32(info.Size()))
	if err != nil {
		return nil
	}
	le := binary.LittleEndian
	l := &listing{modSeq: mailbox.ModSeq(le.Uint64(piece)), rows: make([]row, 0, len(piece)/savedRowSize)}
	for b := range slices.Chunk(piece[modSeqSize:], savedRowSize) {
		l.add(row{mailbox.UID(le.Uint32(b)), le.Uint32(b[4:]), le.Uint64(b[8:]), key(b[16:])})
	}
	return l
}

func (a *account) removeListings(except []string) error {
	names, err := a.FS.List(a.path())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if strings.HasSuffix(name, listingSuffix) && !slices.Contains(except, name) {
			err = errors.Join(err, a.remove(name))
		}
	}
	return err
}
