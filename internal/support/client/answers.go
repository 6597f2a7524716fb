package client

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A Folder is what SELECT, EXAMINE or STATUS said. What wasn't said is zero.
type Folder struct {
	Messages      uint32
	UIDValidity   uint32
	UIDNext       uint32
	HighestModSeq uint64
}

// A Message is what one FETCH response said. What wasn't said is zero.
type Message struct {
	Seq    uint32
	UID    uint32
	ModSeq uint64
	Flags  []string // sorted, without \Recent, which belongs to the session; nil only if not sent
	Date   string   // INTERNALDATE
	Body   []byte   // the BODY[...] section, whichever was asked for
}

// Code returns the arguments of the last response code with this name, such as COPYUID.
func (r Result) Code(name string) (List, bool) {
	var args List
	for _, u := range append(slices.Clip(r.Untagged), r.Done) {
		if u.Text != "" && strings.EqualFold(u.Fields.At(0).String(), name) {
			args = u.Fields[1:]
		}
	}
	return args, args != nil
}

// Folder reads the answer to SELECT, EXAMINE or STATUS.
func (r Result) Folder() Folder {
	var f Folder
	var items List
	for _, u := range r.Untagged {
		switch {
		case u.Kind == "EXISTS":
			f.Messages = u.Num
		case u.Kind == "STATUS":
			items = u.Fields.At(1).List
			f.Messages = uint32(items.Get("MESSAGES").Uint())
		case u.Kind == "OK" && len(u.Fields) == 2:
			items = append(items, u.Fields...)
		}
	}
	f.UIDValidity = uint32(items.Get("UIDVALIDITY").Uint())
	f.UIDNext = uint32(items.Get("UIDNEXT").Uint())
	f.HighestModSeq = items.Get("HIGHESTMODSEQ").Uint()
	return f
}

// Messages returns every FETCH response, asked for or not.
func (r Result) Messages() []Message {
	var messages []Message
	for _, u := range r.Untagged {
		if u.Kind == "FETCH" {
			messages = append(messages, u.Message())
		}
	}
	return messages
}

// Message reads a FETCH response.
func (r Response) Message() Message {
	items := r.Fields.At(0).List
	m := Message{
		Seq:    r.Num,
		UID:    uint32(items.Get("UID").Uint()),
		ModSeq: items.Get("MODSEQ").List.At(0).Uint(),
		Date:   items.Get("INTERNALDATE").String(),
	}
	if flags := items.Get("FLAGS").List; flags != nil {
		m.Flags = []string{}
		for _, flag := range flags {
			if flag.String() != `\Recent` {
				m.Flags = append(m.Flags, flag.String())
			}
		}
		slices.Sort(m.Flags)
	}
	for i := 0; i < len(items); i += 2 {
		if bytes.HasPrefix(items[i].Bytes, []byte("BODY[")) {
			m.Body = items.At(i + 1).Bytes
		}
	}
	return m
}

// Vanished reads a VANISHED response (RFC 7162, section 3.2.10).
func (r Response) Vanished() (uids Set, earlier bool, err error) {
	uids, err = ParseSet(r.Fields.At(len(r.Fields) - 1).String())
	return uids, len(r.Fields) > 1, err
}

// A Set is a set of UIDs. It stays in ranges, as one may span millions of numbers.
type Set []Range

// A Range includes both of its ends.
type Range struct{ First, Last uint32 }

// ParseSet reads a set such as 1,5:7.
func ParseSet(text string) (Set, error) {
	var set Set
	for part := range strings.SplitSeq(text, ",") {
		from, to, isRange := strings.Cut(part, ":")
		if !isRange {
			to = from
		}
		first, err1 := strconv.ParseUint(from, 10, 32)
		last, err2 := strconv.ParseUint(to, 10, 32)
		if err1 != nil || err2 != nil {
			return nil, fmt.Errorf("bad UID set %q", text)
		}
		set = append(set, Range{uint32(min(first, last)), uint32(max(first, last))})
	}
	return set, nil
}

// Contains says whether uid is in the set.
func (s Set) Contains(uid uint32) bool {
	return slices.ContainsFunc(s, func(r Range) bool { return r.First <= uid && uid <= r.Last })
}
