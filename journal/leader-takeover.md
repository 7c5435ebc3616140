# Takeover inside the committee

## Problem

A shard leader could be replaced only through the root. With 10% killed the worst committee's p99 was 4.1 s, and under attack 8 s (measured).

## Restart rule

A term number includes the root height at which its chain of proposals starts. `internal/core/shardvote/model_test.go` searches that rule exhaustively.
