# N4: a record behind a symbolic link was lost

Found by an independent tester (a model) of the payer's commands.

## Symptom

`--record LINK/../order` paid on every repetition (`record-path-dotdot.sh`). A record that was a link was replaced by a file
(`record-symlink.sh`).

## Cause

Reads let the operating system resolve the path. Writes removed `..` lexically, and renamed over a link.

## Fix

`storage.ResolvePath` resolves the path of a payment or payout record once, dangling links too. Earlier releases may have
left a record at the lexical path, so an equal payment there stops the command.

## Cost

`pay` prints the resolved path.

## Tests

`TestResolvePathAgreesWithTheOperatingSystem`, `TestLinkedPathsNameOneRecord`.
