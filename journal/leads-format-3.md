# Untried leads in the fixes of format 3

Independent testers (models) read these in the code, or saw them once. None has been examined further.

| Part | Lead |
|---|---|
| Slow networks | `TestL5NetworkWithLongAndUnevenDelaysKeepsPaying` fails for 1 of 80 other seeds. The cause is unknown. |
