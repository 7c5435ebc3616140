# K12: a leader queues more than 16,384 payments (open)

Known from the scenario `slow-hot-committee`, in which a leader queued 25,632 payments.

The queue admits a backlog of 8 delay targets at the estimated rate (`backlogFactor`), capped only at 131,072 payments. No fix
was attempted: a lower cap changes the behavior under bursts, and needs the load scenarios to be run again.

`TestQueueHoldsAtMostTwoFullBlocks` is expected to fail.
