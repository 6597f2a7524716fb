package sieve

import (
	"fmt"
	"strings"

	"twinbox.dev/twinbox/internal/mail/message"
)

// deliveredTo is a field that Dovecot's LMTP puts first, with the envelope's recipient, and that many scripts go by.
// Only scripts see ours: the stored bytes are the same for all recipients.
const deliveredTo = "Delivered-To"

// named returns the header's fields of some names, name by name.
func (r *run) named(names ...string) (found []message.Field) {
	defer r.readMail()()
	held := 0
	for _, name := range names {
		if strings.EqualFold(name, deliveredTo) {
			found = append(found, message.NewField(deliveredTo, addressPart("all").of(r.To)[0]))
			r.spend(len(r.To) + 32*memoryEffort)
		}
		fields := r.fieldsWith(name)
		for f := range fields.Named(name) {
			found, held = append(found, f), held+len(f.Name)+f.Size()
			r.spend(f.Size() + 32*memoryEffort)
		}
		r.spend(fields.Len())
		if held > maxFields {
			r.check(fmt.Errorf("%w: line %d tests over %d MiB of fields", ErrCostly, r.line, maxFields>>20))
		}
	}
	return found
}

// fieldsWith returns all of a name, and perhaps others. A header that is too long to hold is read again each time.
func (r *run) fieldsWith(name string) *message.Fields {
	if r.fields == nil {
		fields, err := r.Mail.Fields()
		r.check(err)
		r.fields = fields
	}
	if r.fields.Whole {
		return r.fields
	}
	fields, err := r.Mail.Fields(name)
	r.check(err)
	if !fields.Whole {
		r.check(fmt.Errorf("%w: line %d tests over 1 MiB of fields with one name", ErrCostly, r.line))
	}
	r.spend(stepEffort*fields.LinesRead + fields.BytesRead/4)
	return fields
}

// decoded returns a field's text. Encoded words cost far more than their length.
func (r *run) decoded(f message.Field) string {
	if words := strings.Count(f.Value(), "=?"); words > 0 {
		r.spend(1024*words + 8*f.Size())
	}
	return f.Text()
}

// first returns the value of the first field of a name, or "".
func (r *run) first(name string) string {
	for _, f := range r.named(name) {
		return f.Value()
	}
	return ""
}
