//go:build race

package node_test

// sweepStride thins a sweep out under the race detector, where a whole one would take twenty minutes.
const sweepStride = 7
