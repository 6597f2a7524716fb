package config

import (
	"reflect"
	"slices"
	"strings"
)

// Changes returns the keys, such as "imap.allow", whose values differ in the other configuration.
func (c *Config) Changes(other *Config) []string {
	return changes("", reflect.ValueOf(*c), reflect.ValueOf(*other))
}

func changes(key string, old, next reflect.Value) (keys []string) {
	if reflect.DeepEqual(old.Interface(), next.Interface()) {
		return nil
	}
	if !isTable(old.Type()) {
		return []string{strings.TrimPrefix(key, ".")}
	}
	for i := range old.NumField() {
		inner := key // the keys of an embedded struct are its table's own
		if name := old.Type().Field(i).Tag.Get("toml"); name != "" {
			inner += "." + name
		}
		keys = append(keys, changes(inner, old.Field(i), next.Field(i))...)
	}
	return keys
}

// isTable tells a struct of keys from one that is a single value, as a Duration is.
func isTable(t reflect.Type) bool {
	return t.Kind() == reflect.Struct && slices.ContainsFunc(reflect.VisibleFields(t), func(f reflect.StructField) bool { return f.Tag.Get("toml") != "" })
}
