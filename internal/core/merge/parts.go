package merge

// Split cuts a report or a verdict into parts of about size entries, so that no account is too large to cross.
func (v *Views) Split(size int) []*Views {
	const vanishedPerEntry = 8
	var parts []*Views
	part, room := &Views{}, size
	for _, rest := range v.Folders {
		for more := true; more; {
			if room <= 0 {
				parts, part, room = append(parts, part), &Views{}, size
			}
			f, entries := rest, 0
			for ; entries < len(rest.Entries) && room > 0; entries++ {
				bytes := plainBytes
				for _, flag := range rest.Entries[entries].Flags {
					bytes += len(flag)
				}
				room -= bytes / plainBytes
			}
			vanished := min(len(rest.Vanished), max(room, 0)*vanishedPerEntry)
			room -= 1 + vanished/vanishedPerEntry
			f.Entries, rest.Entries = rest.Entries[:entries:entries], rest.Entries[entries:]
			f.Vanished, rest.Vanished = rest.Vanished[:vanished:vanished], rest.Vanished[vanished:]
			part.Folders, more = append(part.Folders, f), len(rest.Entries)+len(rest.Vanished) > 0
		}
	}
	last := *v
	last.Folders = part.Folders
	return append(parts, &last)
}

// With returns the parts so far, which may be nil, together with the next.
func (v *Views) With(part *Views) *Views {
	if v == nil {
		return part
	}
	whole := *part
	whole.Folders = v.Folders
	for _, f := range part.Folders {
		if n := len(whole.Folders); n > 0 && whole.Folders[n-1].ID == f.ID {
			last := &whole.Folders[n-1]
			last.Entries, last.Vanished = append(last.Entries, f.Entries...), append(last.Vanished, f.Vanished...)
		} else {
			whole.Folders = append(whole.Folders, f)
		}
	}
	return &whole
}
