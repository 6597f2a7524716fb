package userdb

import (
	"database/sql"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// A cell reads one of an SQL row's values as text that doesn't depend on the column's type, or on this machine.
type cell struct {
	text string
	// opaque is set for the id. Its hash is stored, so a number must stay as it has always been spelled.
	opaque bool
	// zone is set for a time that names an instant, which the driver gives in this machine's zone.
	zone *time.Location
	// numeric is set for a type that may have a fraction, and padded for CHAR.
	numeric, padded bool
}

func (c *cell) readAs(column *sql.ColumnType, zone *time.Location) {
	switch column.DatabaseTypeName() {
	case "TIMESTAMPTZ":
		c.zone = zone
	case "DECIMAL", "NUMERIC", "DOUBLE", "FLOAT", "FLOAT4", "FLOAT8":
		c.numeric = true
	case "BPCHAR":
		c.padded = true
	}
}

var zeroFraction = regexp.MustCompile(`\.0+$`)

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
		c.text = zeroFraction.ReplaceAllString(c.text, "")
	case c.padded:
		c.text = strings.TrimRight(c.text, " ")
	}
	return err
}

var fraction = regexp.MustCompile(`^([1-9]\d*)\.\d+$`)

// whole drops the fraction from a quota that a query has worked out. Less than one is left to be refused, as 0 is no limit.
func whole(quota string) []byte { return []byte(fraction.ReplaceAllString(quota, "$1")) }
