# Splitting `Strand`

**The problem.** `strand.Strand` had 178 methods, a dozen atomics and four locks, and the Raft host embedded it, so any line could reach any state. An earlier split had moved
transactions, joining, recovery and discovery into packages, and the type still grew by 20 methods. Each new package called back through an interface or a struct of
functions, and the logic that they called stayed behind. `txn.Host` had 21 methods, of which most only forwarded.

## What decided the shape

Listing the fields that each method touched showed that nearly all used the same five: the replica, the membership, the courier, the device, and the lifetime.
Almost none used more than two of the rest. So the earlier split had cut at the wrong end: it took pieces off the top, and left what they all stand on in the same type as the roles.

| Option | Why not, or why |
|---|---|
| More interfaces like `txn.Host` | It is what had been tried. Every interface has one implementation, which is the large type |
| One goroutine that owns all state, and takes events | A fresh read and a payment would each gain two hand-overs, and an idle strand has no goroutine |
| Small types in the one package | Nothing would stop one from reaching into another. It was kept for the five that really do need most of the others |
| **A base that knows no role, and parts above it** | The compiler holds the boundaries: `voting` can't name a transaction, nor `txn` a seat |

The first two were not built.

| | Before | After |
|---|---|---|
| Methods of `strand.Strand` | 178 | 47, most of one line |
| Its atomics and locks | 12 and 4 | 1 and 0 |
| The largest of its parts | | `voting.Seat`, 39 methods; `local.Strand`, 36 |
| Ways by which `txn` calls `strand` | 21 | 1: whether this device votes |

It went in three steps, from the bottom up, and no test changed but for the names that it calls.

## What is not clean

- Parts embed `local.Strand`, so all can use all of it. A field would have put `r.strand.` on most lines, and restricted nothing.
- The base calls up through four hooks, since the courier hears things that concern every part.
- The seat takes the role lock itself when it reclaims or chooses an id. It must check and change the membership with no change of role between.
- `join` and `recovery` still take structs of functions, because their tests replace those. They could take the base.
- Most parts are still tested through whole nodes. The roll call's rule, the role table and the scope have tests of their own.
