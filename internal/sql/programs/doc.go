// Package programs encodes and decodes transactions as they travel: statements, their arguments, what the application
// was shown, and results. See docs/formats/program.md.
//
// It runs no SQL, so a device needs nothing more to write a [OneShot] program, or to keep the [Record] of a
// transaction that a voter runs for it.
package programs
