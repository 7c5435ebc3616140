# operator4-8 (the move), operator5-1 and operator5-4: fixed by rules of version 5

Each stayed open at first, because a validator must run version 4 unchanged until the network activates a successor.

- [operator4-8: a move held back a pending exit](bug-operator4-8-move-holds-back-exit.md)
- [operator5-1: new rules activated after a rollback](bug-operator5-1-withdrawn-signal-activates.md)
- [operator5-4: a used approval took the seat again](bug-operator5-4-replayed-key-approval.md)
