# Staged credits

A payment passes through the root twice: once for the debit and once for the credit.
