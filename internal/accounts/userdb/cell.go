package userdb

import (
	"database/sql"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // the container has no files of zones
)

// A cell reads one of an SQL row's values as text that doesn't depend on the column's type, or on this machine.
type cell struct {
	text string
	// opaque is set for the id. Its hash is stored, so a number must stay as it has always been spelled.
	opaque bool
	// zone is set for a time that names an instant, which the driver gives in this machine's zone.
	zone *time.Location
	// numeric is set for a type that may have a fraction, padded for CHAR, bits for BIT, and list for an array.
	numeric, padded, bits, list bool
}

// readAs takes the name of a zone, which is "" for UTC. PostgreSQL knows more of those than we do, and only an id depends on it.
func (c *cell) readAs(column *sql.ColumnType, zone string) (err error) {
	switch column.DatabaseTypeName() {
	case "TIMESTAMPTZ":
		if c.zone, err = time.LoadLocation(zone); err != nil && c.opaque {
			return fmt.Errorf("its id is a time, so the timezone in connect must be spelled like Europe/Berlin: %w", err)
		}
	case "DECIMAL", "NUMERIC", "DOUBLE", "FLOAT", "FLOAT4", "FLOAT8":
		c.numeric = true
	case "BPCHAR":
		c.padded = true
	case "_INET", "_CIDR", "_TEXT", "_VARCHAR":
		c.list = true
	case "BIT":
		c.bits = true
	}
	return nil
}

// needlessZeros are those that ZEROFILL puts in front, a fraction of them, and the sign of -0.
var needlessZeros = regexp.MustCompile(`^0+(\d)|^-(0)$|\.0+$`)

// Scan implements sql.Scanner.
func (c *cell) Scan(value any) error {
	switch v := value.(type) {
	case time.Time:
		if c.zone != nil {
			value = v.In(c.zone)
		}
	case float64:
		if !c.opaque {
			value = strconv.FormatFloat(v, 'f', -1, 64)
		}
	case float32:
		if !c.opaque {
			value = strconv.FormatFloat(float64(v), 'f', -1, 32)
		}
	}
	var printed sql.NullString
	err := printed.Scan(value)
	switch c.text = printed.String; {
	case c.opaque:
	case c.numeric:
		c.text = needlessZeros.ReplaceAllString(c.text, "$1$2")
	case c.bits && c.text != "": // MySQL sends bytes, and PostgreSQL digits
		last, zero := len(c.text)-1, "\x00"
		if strings.Trim(c.text, "01") == "" {
			zero = "0"
		}
		c.text = strings.TrimLeft(c.text[:last], zero) + c.text[last:]
	case c.list && c.text != "{}": // an empty allow_nets would let everybody in
		c.text = strings.Trim(c.text, "{}")
	case c.padded:
		c.text = strings.TrimRight(c.text, " ")
	}
	return err
}

var fraction = regexp.MustCompile(`^([1-9]\d*)\.\d+$`)

// whole drops the fraction from a quota that a query has worked out. Less than one is left to be refused, as 0 is no limit.
func whole(quota string) []byte { return []byte(fraction.ReplaceAllString(quota, "$1")) }
