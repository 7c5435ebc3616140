# N9: an unreadable directory of default records was skipped

Found by an independent tester (a model) of the payer's commands.

## Symptom

A payment was killed under `sudo`, and the key's owner paid it again (`default-record-unreadable-directory.sh`).

## Cause

The search ignored permission errors.

## Fix

A replica of the index that exists but is unreadable stops the command with exit code 3. A location whose parent the user
cannot enter, such as another user's home in a container, is not a replica.

## Cost

After `sudo salvora pay`, the key's owner must get access to `KEY.payments/`.

## Tests

`TestPayments/an_unreadable_directory_stops_a_rerun`.
