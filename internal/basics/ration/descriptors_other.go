//go:build !unix

package ration

import "math"

func descriptors() int { return math.MaxInt32 }
