# Output files and decimal commas

## An output replaced a key file

`audit --balances`, `pay --outcomes` and `bench --outcomes` or `--history` truncated any file that was not one of their inputs.

| Option | Result |
|---|---|
| Refuse key files | Leaves genesis files, payout files and proofs |
| Refuse every existing file | Breaks the documented repetition of a payout |
| Write a temporary file and rename it | Replaces a link or a pipe instead of writing to it, and needs a second name |
| **Open the file, and require that it is empty or starts with the output's header** | Chosen |

The check reads the open descriptor, so links need no rule. I expected the header to make the comparison with the inputs redundant.
It does not: an outcomes file has the columns `to` and `amount`, and so is a valid `--file`.

A search for every file that the two programs create found three more cases. `--proof P` truncated `P.tmp`, `ledger export` did the same,
and `salvora-lab scenario --dir D` replaced `D/history.jsonl` and `D/partition.json`. The other outputs already refused an existing path.

## `12,50` paid 12

An [earlier fix](../bugs/bug-move-4-decimal-comma-units.md) kept bare digits after the amount as a reference, for invoice numbers, and refused them
only beside a shorter row. A file in which every amount has decimals has no shorter row. One or two bare digits are now always
refused, and the two rules about row lengths that served this case are deleted. Four or more digits stay a reference, and so do
three after an amount of over three digits, which no thousands separator produces.

121 generated variants of two payout files, as spreadsheets and people save them, gave no wrong amount. `1.250E+03` is refused on
purpose: a spreadsheet has rounded it.
