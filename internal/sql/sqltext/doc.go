// Package sqltext tells what can be known of SQL from its text alone, without SQLite: where statements end, what they
// do to a transaction, and what authority they need.
package sqltext
