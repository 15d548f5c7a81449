//go:build unix && race

package main

// slowRows is lower under the race detector, which slows SQL about twentyfold.
const slowRows = "30000"
