// Command tangle leaves and enters functions in every way that Go can, with values in registers, and prints what comes of it.
package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"slices"
)

type node struct {
	next *node
	n    int
}

// deep outgrows its stack, and collects garbage at the bottom.
func deep(n int) *node {
	if n == 0 {
		runtime.GC()
		return nil
	}
	return &node{deep(n - 1), n}
}

func mix(rounds int) (a int, b float32, c float64, d float32, e float64) {
outer:
	for i := range rounds {
		for j := range i {
			switch {
			case (i+j)%7 == 0:
				b, d = d+1, b/2
				continue outer
			case j%3 == 0:
				c, e = e+float64(b), c/3
			case a > 1e6:
				break outer
			}
			a += i ^ j
		}
	}
	return
}

func fault(list *node, by int) (n int, err error) {
	defer func() {
		if p, ok := recover().(error); ok {
			err = errors.Join(err, p)
		}
	}()
	return list.next.n / by, nil
}

func main() {
	numbers, done := make(chan int), make(chan struct{})
	go func() {
		defer close(done)
		for at := deep(5000); at != nil; at = at.next {
			numbers <- at.n * 7919 % 1009
		}
	}()
	var all []int
	for open := true; open; {
		select {
		case n := <-numbers:
			all = append(all, n)
		case _, open = <-done:
		}
	}
	fmt.Printf("%x\n", sha256.Sum256(fmt.Append(nil, slices.Sorted(slices.Values(all)))))
	fmt.Println(mix(2000))
	fmt.Println(fault(deep(1), 1))
	fmt.Println(fault(deep(9), 0))
	fmt.Println(fault(deep(9), 2))
	_, _, line, _ := runtime.Caller(0)
	fmt.Println("ended at line", line)
}
