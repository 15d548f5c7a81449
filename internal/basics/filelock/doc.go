// Package filelock locks a file for as long as its lock is open.
//
// Pebble's lock, which earlier releases take, belongs to the process, and ends when any of its descriptors for the file
// is closed. An application that only read its own data folder would give it up. These locks belong to one descriptor,
// and the two kinds keep each other out.
package filelock
