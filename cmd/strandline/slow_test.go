//go:build unix && !race

package main

// slowRows is how many rows SQL takes well over 100 ms to count, and well under the 5 s that a transaction may run.
const slowRows = "1000000"
