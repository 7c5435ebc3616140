# K4: an unquoted 1,000 paid 1

Known from the journal.

## Symptom

`pay --file` and `genesis --accounts` read `ADDRESS,1,000` as 1 under a header of three columns
(`thousands-separator-pays-one.py`).

## Cause

The row was refused only if another was shorter.

## Fix

It is always refused, with its line and value. Quotes, a space after the comma, or another delimiter make it two cells.

## Cost

An amount below 1,000 that is followed by a cell of three digits needs quotes.

## Tests

`TestReadRowsNamesTheCauseOfAnError`, `TestReadRowsAcceptsNumericReferences`. Of 181 generated variants of two payout files
and an accounts file, none gave another amount.
