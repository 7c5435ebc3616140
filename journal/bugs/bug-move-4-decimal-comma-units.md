# A decimal comma before an unlisted unit paid the integer part

Found by an independent tester (a model) of the move to a new genesis.

**Symptom.** Under `to,amount,reference`, `25,50 Fr.`, `25,50 US$` and `25,50 lei` each paid 25.

**Cause.** The check knew units from a list: ISO codes, symbols and a few names.

**Fix.** The list is gone. Digits followed by a space or a currency symbol are refused after an unquoted amount, and so are one or two digits followed by any
word without digits. `genesis --accounts` uses the same reader. A second tester found that `1250,500KWD`, `25,5000BTC` and `25,50EUR/m2` still paid: any digits before a
code of 3 to 5 letters are now refused too, unless the cell is lower-case hexadecimal.

**Cost.** A reference such as `17 Main St`, `2027 March` or `12b` needs quotes around it or the amount. That case of
`TestReadRowsAcceptsNumericReferences` now has them.

**Limit.** Bare digits (`25,50`, if no row is shorter) and identifiers (`12/2026`, `3fa85f64`, `1234567f`) stay references: refusing them would refuse
invoice numbers and hashes. So does `25,50eur2`, which the list had refused.

**Test.** `TestDecimalCommaIsRefusedWithAnyUnit`, which failed before the fix.
