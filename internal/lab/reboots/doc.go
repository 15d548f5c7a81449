// Package reboots is a model of how voters start again, in its tests. It searches every state, within small bounds, of
// Raft voters that are killed, rebooted, rolled back and cloned, and that prove their disks as packages witness and voting do.
//
// A change to those rules goes into the model first. "go test" runs the quick searches, and -thorough runs them all.
package reboots
