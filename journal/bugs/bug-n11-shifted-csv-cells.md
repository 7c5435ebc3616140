# N11: shifted cells were paid as the amount

Found by an independent tester (a model) of the payer's commands.

## Symptom

`Smith, John,40,5000,` paid 40 (`csv-row-longer-than-header.sh`). After a commented header with another column order, 20,270
was paid instead of 80 (`csv-commented-header.sh`).

## Cause

Empty fields at the end were dropped before the row was compared with the header. A commented header counted only at the top.

## Fix

A row that is longer than the header is refused if a text column precedes a column that is read, or if the next cell may be
the amount's fraction. A row that is longer than another is refused if the cell after the amount may be its fraction or the
true amount. A comment that names the amount's column must equal the header.

If every row is shifted alike and still fits the header, the file is valid and has no sign of it.

## Cost

Some files with uneven rows must be padded.

## Tests

`TestReadRowsNamesTheCauseOfAnError`, `TestReadRowsAcceptsNumericReferences`.
