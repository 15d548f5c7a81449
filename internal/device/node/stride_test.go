//go:build !race

package node_test

// sweepStride has a sweep fail every call.
const sweepStride = 1
