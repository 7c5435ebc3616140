# Untried leads in the fixes of format 3

Independent testers (models) read these in the code, or saw them once. None has been examined further.

| Part | Lead |
|---|---|
| Ingress | A `PENDING` transfer once expired 7.6 s after its shard had resumed, probably because an acknowledged forward is repeated only after 8 s. |
| Ingress | With 100 flooding payers, 6 of 122 payments of another payer were `busy`. |
| Slow networks | `TestL5NetworkWithLongAndUnevenDelaysKeepsPaying` fails for 1 of 80 other seeds. The cause is unknown. |
